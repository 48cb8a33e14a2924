# Bug 647: a ref that a spreadsheet has respelt pays again

**Found by** reading the manual, which only warned of it.

**How it showed.** A file with the ref `0042` was submitted, saved by a spreadsheet, and submitted again. `42` settled too.

**Cause.** Refs are compared byte for byte, as they must be.

**Fix.** If a file has refs that are numbers, `submit` first reads the member's recent history. It sends nothing if a new line has the kind, accounts and figures of an instruction under another spelling of its number. To refuse such refs outright would have stopped desks that never open a spreadsheet, and to look up every spelling would have made each of their files need an archive.

**Second fix.** The first missed dates, digits beyond the fifteenth, and a line whose account was respelt too. And where it couldn't search the whole history, it only warned. Now:

- Numbers, dates, times, truth values, formulas and letters that Windows-1252 has garbled all count. Two of them are different refs only if they have one form and other figures, so no list of each country's spellings is needed. Months are known in English, German and French.
- If the search is incomplete, and a line with such a ref is not found as sent, nothing is sent. The message names the line, and `--exact-refs`, with which a desk vouches for its file.

To refuse the refs that a spreadsheet *would* change needs no history, but does nothing for those that were sent before, or by other commands.

**Cost.** A desk with such refs needs `--exact-refs` once it has over 65,536 outcomes, when nodes don't give them all in 5 s, and to repeat a file with a replaced key. Up to about 10 MB of reading, and 5 s, for such a file. At first there was no such bound, and an independent model-run test showed that a slow line or a paused archive kept the file from being sent. Then one read from a paused archive used up the 5 s, so each read now gets half of what is left.

**Today.** The search for other spellings is gone: [a ref that could be respelt is refused](../exact-refs.md).

**Test.** `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`, `TestOfANameAndItsRespellingAtMostOnePasses`.
