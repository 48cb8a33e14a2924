# The gateway refuses what it doesn't know, and no hold waits for another trade

Bugs 248 to 252, and the part of 256 that is about `semt.002`.

## The problem

Five scripts made a real gateway move bonds against its messages: a duplicate release, a trade that was only reported, a request for other terms, a settlement time, and a hold behind an unrelated instruction.
The first four had one cause. The reader took the fields that it knew, and a list of known parts covered only six groups, and no codes. The fifth came from one queue, whose head waited to learn whether its TxId was new.

## Reading

| Option | Verdict |
|---|---|
| Add the four cases to the refusals | Leaves the next one. |
| Validate against the schemas | All four messages were valid. And we lack the schemas of most versions. |
| **A vocabulary with a verdict for each element and code** | Chosen. A test walks the schemas that we have. Anything unlisted is refused, so a version that we lack fails safely. |

Going through every code found more of the kind: `UNEX` on a free delivery, `FRCL` against payment, a repo's change of rate, `LateDlvryDt`, `BizPrcgDt`, a cash intermediary, a release of a proprietary hold, and a query for a delta or a trade-date statement.

A wrong guess: we refused the child of a block trade, and accepted the parent. The 70 sample messages, written without sight of the code, have a child that should settle. Now the parent is refused, and all 70 keep their verdicts.
The verdicts are model-labelled, from what the codes are known to mean: the schemas carry no definitions. The test for "acted on" shows only that the reader's code mentions the name.

A time without a zone is refused, since either guess can settle early. A date with a zone stays that date, or two sides in different zones would never match.

## Duplicates

| The ref of a request | A repeat after the state is lost | Needs an archive |
|---|---|---|
| Random | Acted on | Never |
| A hash of the message's id | Refused by the ledger | Once the member's old refs are forgotten |
| A recent height, and that hash | Refused if the gateway has replayed the first | Never |

Releases take the second, and holds and cancellations the third. Each then fails towards not delivering.

Corrected messages used to keep a TxId that the ledger had refused, under a made-up ref. A gateway without its state would then report the first try's refusal for a trade that had settled.
A chain of derived refs would mend that, but every waiting request would have to follow the chain. We dropped the feature.

## Waiting

The gateway no longer asks whether a TxId is new: it sends it. That removed stamps, the look-ahead and the index of ended trades. Which own sides have matched now comes from the feed, and not from listings.
The questions that remain run beside the turns, and a message that waits holds up only its own TxIds.

## Speed

Free deliveries of 2.3 KB with a header, and one hold after them, are put in the inbox at once. The time runs to the last confirmation. The gateway shared three cores with a devnet of four validators and blocks of 500 ms, on a loaded machine.
Ten messages were run three times each, in turn. The other rows are single runs, and one build gave both 22 and 32 s.

| Messages | Build | All confirmed | The hold's reply | Gateway's CPU a confirmation | Peak memory |
|---|---|---|---|---|---|
| 10 | 0.1 | 0.51–0.53 s | 0.5 s | | 31 MB |
| 10 | final | 0.47–0.49 s | 0.5 s | | 38 MB |
| 10,000 | 0.1 | 38 s | 38 s | 1.7 ms | 342 MB |
| 10,000 | one listing for many turns, no pause while busy | 22–32 s | 8–10 s | 1.7–1.9 ms | 387 MB |
| 10,000 | and files side by side, and only a glance at a backlog | 18 s | 2 s | 2.0 ms | 486 MB |
| 100,000 | 0.1 | 34,864 after 241 s | none by then | 5.2 ms | 2.3 GB |
| 100,000 | as the last of 10,000 | 141 s | 16 s | 1.8 ms | 3.5 GB |
| 100,000 | final | 160 s | 12 s | 1.8 ms | 0.6 GB |

The 3.5 GB came from a turn that took 256 messages but wrote only 256 files, a third of their replies. It now counts outcomes.

Each message makes three synced files and five renames, which took about 0.5 ms of system time. So these cores allow at most 6,000 a second, and we reach a tenth of that.
Before the glance, `encoding/xml` was 26% of the profile, system calls 22% and JSON 12%. We stopped there: a desk with that volume has `submit`.

## What is left

- A hold is found only by opening the files before it, so 100,000 of those delay it by up to 12 s.
- A request without a header has no id, so its repeat can't be told from a new one.
- Format 1's cursor counted all members' outcomes in a block. A gateway that stopped within a block therefore reports that block again after `migrate`, which says so.
