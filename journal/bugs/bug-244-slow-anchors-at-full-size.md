# Bug 244: on 2,000 simulated validators, the chain collapsed when the largest 100 were lost

**Known issue.** With a client for each member, rows are late in two seeds of four at a slowness of 1.8, and in at least three at 2.2. [work-budget](../work-budget.md) and [rounds](../rounds.md) have the cause, and what is mended. The rest of this entry is from before that.

**Found by.** A developer, in the simulator's runs of the five workloads.

**How it showed.** In `tail-stampede`, the largest 100 validators, with 30% of stake, are killed, and a burst follows. Heights then took up to 9 s, and 50,730 rows were late. The simulator ended the run, since one honest validator had left another unread for 0.4 s.
It ended `blackout` too, just after the second restart, when a ledger node left an honest peer unread for 0.8 s. No row was late until then. We then played only the 34 s around the loss of the 100:

| Build and computers | Seed | Late rows | Worst wait |
|---|---|---|---|
| `cf174e89` | 1 | 0 | 4.2 s |
| `06c18299` | 1 | **44,358** | **61,545 rows had no answer** |
| The same, on three cores each in place of two | 1 | 0 | 3.8 s |
| `cf174e89` | 2 | 0 | 3.9 s |
| `06c18299` | 2 | 0 | 3.8 s |

**Cause.** Not established. The seed decides the computers' speeds. With seed 1, the longest steps waited for a few relays on the slowest computers, which were 100% busy, mostly with packets and votes' signatures. They were that busy at times at `cf174e89` too. But now the busiest relay took 12,600 packets in one height, against 3,700, which looks like appeals that feed themselves.
One seed can't tell a regression from luck at the edge.

**Fix.** None. We took out [the crowded wait](bug-77-collapse-on-crowded-machines.md), and then [the larger ledger share](bug-1-receipts-for-lost-blocks.md). Both runs had the same first waits of over 11 s, so neither is the cause.

**That test's computer is too slow for any protocol.** Its one core is full, and only 2% of that is votes: the rest checks, stores and executes rows. Every certificate needs that ledger node, so this is [bug 83](bug-83-slow-ledger-nodes.md).
We did find waste. A ticket that kept to the timetable for the sake of slow clocks won, and skipped most of its 81 batches. We let it do so only after a Refusal. That left 7,821 rows late in place of 7,820, so we dropped it.

**Test.** `TestAnOutageKeepsTheWaitThoughOneNeededComputerIsFull` is expected to fail. It shows only the cause that is left, and harshly. The case itself takes about eight minutes and several GB. In 16 runs of 30 and 60 validators on slow computers, rows were late, but no honest validator was left unread.
