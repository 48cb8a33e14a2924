# Bug 185: a large day with many priorities jams

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it.

**How it showed.** On four validators, 30,000 random trades among 8 members fell due together, a third of each priority. After 258 s, 3,200 had had no try and 17,720 had settled. Before that fix, 28,220 settled within 9 s.

**Cause.** When netting's searches run out of steps, it puts off the rivals of a covered trade with priority, and counts on a retry to settle that trade. But a postponed due trade is in no queue, and was put off itself, so nothing tried it. And postponed trades counted as a backlog, so the rules that had postponed them stayed in force.

**Fix.** A due trade with priority that is put off and covered is tried. And the rules now [run out](../../docs/specification/lifecycle.md#the-settlement-clock): only work for which a block had no time keeps them in force, and at most 13 rounds later they apply to no trade, whatever the reason for its wait. The highest priority goes first, while the lesser trades are still held back. This replaces the bound of 64 turns and 128 s, which covered only the second rule.

Random days of that kind, among 16 accounts, on the ledger alone:

| Trades, and a cycle's limit | Days | Settled on average, and most blocks, before bug 151's fix | With that fix | Now |
|---|---|---|---|---|
| 30,000, and 24,576 | 5 | 27,963 in 3 | about 17,450, and jammed on both days played | 28,907 in 12 |
| 100,000, and 24,576 | 2 | 86,003 in 7 | not played | 93,826 in 31 |
| 700, and 600 | 40 | 527 in 6 | jammed on one of three | 583 in 10 |

On four validators that shared four busy cores, the day that had jammed cleared within 23 s, and about 29,260 settled.

**Cost.** A trade that needs more than its 4, 8 or 12 rounds after a backlog is decided as if there were none. If the trades that are then released leave a backlog of retries, the count starts again: with a cycle of 24 trades, 4 of 117 days of 200 took from 58 to 78 blocks. A large day takes more blocks than it did before bug 151 was fixed. Two fields of the snapshot have a new meaning, so all nodes must have the same rules.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`, `TestPrioritiesDoNotHalveALargeNight`.
