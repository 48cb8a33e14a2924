# Bug 232: fed retries hold up a funded dated trade for far more than 64 cycles

**Mended** by [the settlement clock](../settlement-clock.md). Its case is [a script](../../internal/ledger/testdata/scripts/bug-232). The rules and tests below are gone.

**What happened.** A member that keeps a backlog of retries going can have a waiting DVP with priority, in which it is the buyer, held back for 2,048 blocks. It shows `awaiting securities` meanwhile. The seller's lesser dated trades from that position wait with it for 64 cycles. They wait to the end unless the position also has enough for all its trades of higher priority, even those of later days. Its lesser trades that are already short wait to the end in any case. Hold the DVP to end the delay.

**Found by.** A tester of the core.

**How it showed.** On four validators, a member fed retries as in [bug 213](bug-213-a-fed-backlog-of-retries.md). Another had sold it one bond, in a `high` DVP that waited for the bond. The seller then got 1,000 bonds, and had a dated delivery of 5 to a third member. That settled only once the feed had stopped, after 127 cycles and 254 s. With a harmless buyer it took one cycle.

**Cause.** The DVP is held back by the reserve of the buyer's cash, which has too many contenders to look at. It is short, so each postponement counts once and not 32 times. A due trade that must give way to it was postponed, whatever its own count and however much the position held. Netting put it off too, since the DVP's claim grows to all that the position holds.

**Fix.** In part. Once its own count has run out, a due trade goes ahead if each position that it debits holds enough for it and for all the trades of higher priority. On four validators with 1 s blocks, the delivery settled after 65 cycles, while the feed went on. It had taken 133, until the feed stopped.
A tester of this fix then switched it off with 1,100 decoys, which used up each cycle's allowance for giving way. So a trade now goes ahead in that case too.
The documents gave 64 cycles as a bound on any delay by retries, and no longer do.

We first let such a trade go ahead at once. That changes ordinary days, some for the worse, so we dropped it. If it only ceases to give way, netting still puts it off, and the test fails.

| Settled, on the ledger alone | Before | At once, in giving way | At once, in netting too | The fix |
|---|---|---|---|---|
| Two days of 100,000 trades | 189,097 | 189,097 | 188,663 | 189,097 |
| Two days of 30,000 | 57,787 | 57,787 | 57,878 | 57,787 |
| 30 days of 700 | 17,434 | 17,393 | 17,442 | 17,434 |
| 200 days of 200, with a cycle of 24 | 20,252 | 20,249 | 20,233 | 20,252 |
| 500 random gridlocks | 40,048 | 40,055 | 40,065 | 40,048 |
| The blocks that those gridlocks took | 21,908 | 21,986 | 22,007 | 21,908 |

We did not try going ahead whatever the position holds. That would give a lesser trade what a higher one needs, only to shorten a wait.

**Cost.** Such a trade settles before a higher one that is held back, so [the first promise of priority](../../docs/specification/lifecycle.md#what-priority-promises) has an exception. It leaves enough for the higher one. All nodes must have the same rule. The snapshot's layout is the same.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-232`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
