# Bug 114: a busy member's trades were refused on a nearly empty ledger

**Found by.** The check of the promises, after the fix for [bug 72](bug-72-denial-of-service.md).

**How it showed.** In the schedule `siege`, two members each keep 24,000 trades waiting. Their other trades then got `too many open instructions`, which the audit calls a wrong outcome.
If that was a `RECEIVE` that came before its `DELIVER`, the seller's side stayed `unmatched`, and its row had no answer.

**Cause.** That fix cut the default `max_open` from 131,072 to an equal share of 2^21, which is 11,650 among 180 members. But members are far from equal.
These are the most that one member, or one pair, can have open, counted from the workloads' rows:

| Workload | One member | Not signed for by one counterparty |
|---|---|---|
| Plain `FOP` and `DVP`, at any rate | 0 | 0 |
| `--lifecycle 0.3` at 12,000 a second, if all wait as long as they may | 691 | 14 |
| The same, and 30 s longer | 2,767 | 52 |
| 10,000 a second, 85% `MATCHED`, with one member in half of them, if each side is open for 2 s | 13,957 | 941 |
| The same, for 4 s | 26,344 | 1,730 |

The bench, for its part, dropped the answer to a `RECEIVE`.

**Fix.** Unless the genesis file sets `max_open`, a member may again have 131,072 open, while the network has fewer than 2^20 open trades. It is still sure of its share, whatever others send.
Some quota can always be reached. So the bench's buyer now does what a desk must, and sends a side that was refused for want of room again under a new ref. That matches the seller's, for which it needs no room.

**Cost.** The members together can take 12 GB of a relay's memory, where it was 10 GB, and one alone 295 MB, where it was 55 MB. Eight members can use up the spare room, so a member that must be sure of more than its share needs a genesis file that sets `max_open`.
So does a pair in which one runs over 1,456 instructions ahead of the other. That quota has no spare room, since it protects the counterparty.

**Test.** the script `spare-room` of `TestScripts`, `TestOthersCannotUseUpAMembersRoom`, `TestAQuotaThatTheGenesisSetsHasNoSpareRoom`, `TestTheDefaultQuotasAreThoseOfTheDocuments`,
`TestAFittedQuotaOfOpenInstructionsIsNoLessThanTheSpareRoom`, `TestAgreesWithNaiveLedgerOnSpareRoomForOpenTrades`, `TestAMatchedRowEndsThoughItsBuyerCameFirstAndWasAtItsQuota`
