# A file's refs are exact bytes

**The problem.** A spreadsheet saves `0042` as `42`, which is a new ref, so a file that was sent again paid again. `submit` searched the member's history and a cache for the same terms under another spelling. Five bugs followed (647, 696, 715, 723, 731), and the search made a settled file fail in a stall (728). It had to know every spelling, every machine's undecided lines, and the present.

| Option | Pairs of spellings that both get through |
|---|---|
| The search | 8,703 of 268,250 generated refs, in LibreOffice 7.4 |
| Refuse what looks like a number or a date | 200 |
| Require a first letter, and ASCII without spaces | 4, all truth values |
| **That, and neither a date nor a truth value** | **0** |

**Chosen:** the last, as the file is read, for every column that holds a ref. A respelt `target` would cancel another trade, and a `VOID` of `42` would report success while `0042` settled. `--exact-refs` takes any ref.

We then aimed 51,003 refs at the rule itself, all beginning with a letter: months, weekdays, currency signs and truth values of nine languages, with figures after them. LibreOffice 7.4 read them in 13 locales, and respelt 25,527 of the 663,039. In no pair did both pass. Excel was not tried. Nor were other languages, or an Excel whose currency sign is a letter, which may make `R1` of `R001`.

**Only one of a pair need be refused.** `OUT-45` and `SET-45` are dates in Portuguese, and likely refs in English. No spreadsheet writes a month in capitals, so we refuse `out-45` alone.

**The error was the hard part.** The command can't know whether a file was sent before. "Add a prefix" would pay an old file twice. Our first wording, "submit the original", would too, if it was the spreadsheet's copy that had been sent. It now says to change nothing, and to submit the very copy that was sent.

**A long code may begin with a figure.** The rule at first refused most UUIDs, which the manual recommends, and most UTIs as common refs. Twenty letters and figures are too long for a date, and of 30,000 such codes in six locales no pair got through. About one random UUID in a million reads as a number, and is still refused.

**Cost.** Numeric refs need the flag. Gone are `respelt.go`, the matcher and `spellings.jsonl`: 300 lines for 80.
