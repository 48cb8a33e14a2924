# A backlog only delays: the settlement clock

[docs/specification/settlement.md](../docs/specification/settlement.md) has the rules. Times are single runs on one core of a busy Xeon VM, and vary by a fifth. Values and delays in block time are exact.

## The problem

The ledger did bounded work in each block, yet tried to decide as if all of it had been done. It postponed trades, kept reserves for them, searched for their sources, and had others give way.
Each patch made the next bug: [220](bugs/bug-220-refused-after-a-search-was-cut-short.md), [221](bugs/bug-221-a-held-back-source-among-too-many.md), [233](bugs/bug-233-held-back-to-a-wrong-ending.md) and [246](bugs/bug-246-lapsed-between-two-turns.md) gave wrong endings. Of 100,000 trades that gave up after 3 s, 22% of the value settled where 91% can.

| Option | |
|---|---|
| Lift the limits | A million due trades made one block of 22 to 47 s, and two transfers could have 131,072 trades tried in every block |
| Queue transfers behind the backlog (argued) | They would wait a minute. Queueing only on the positions that it touches stops every busy cash account |
| Work the day out ahead (argued) | Any transfer can spoil the answer |
| **A sequential machine with its own clock, which the budget only pauses** | Kept. A backlog now delays everyone's dated trades, and the budget can show through an instruction, in three stated ways |

## The property

`TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget` draws days of 25 pairs of blocks, with priorities, chains, circles, parts, sides that come apart, holds, cancels, give-up times, stalls and payouts, in windows from 8 trades up.
The naive ledger was written from the documents alone, and has no budget. The real one must agree with it leaf for leaf without a budget, and in every movement and ending at five budgets. It must also give the same blocks with and without undone blocks and restarts.

    go test -tags invariants ./internal/ledger/naive -days 10000

No day of those differed, nor of the next 10,000. A mixed day of 200,000 trades also had the same outcomes at two budgets as with none. We planted 16 faults. The 24 days of `make test` caught 13, and 500 days caught all.

What it doesn't show: the days keep clear of the three exceptions, so a due trade is held or cancelled only once the clock has caught up. Both ledgers share `netting.Choose`.
The exceptions are read widely. A repayment debits every holder, so a transfer of its bond falls under the first. Reinstating a member, or putting it out of office, goes with suspending it.

### Links, and instructions that await their turn

Links and `MODIFY` first came with a fourth exception, since they overtook the clock like any instruction. A link then named a trade that the backlog would have lapsed, and a new priority counted in cycles from before it was sent. A hold after a cut-off that the clock had not reached skipped the day's sweep.

| Option | |
|---|---|
| Put the past of each trade on the agenda, as for positions (argued) | Every rule about groups would need two versions of a trade |
| Have all but immediate transfers wait while the clock is behind (argued) | One rule, but no side would be matched and no hold confirmed during a night |
| Have a member's later instructions wait behind its first that does (argued) | That spreads to all its counterparties |
| **Have only those wait that could meet a waiting one** | Kept. They meet by a ref, or by their terms for matching |

Our first sketch had every `MODIFY` wait and reserve its target's ref. A stranger could then have kept anyone's next transfer waiting, by naming its ref. A request now waits only if its sender is a party to an open target.
The random days now send all of these while the clock is behind.

## Large days

`BenchmarkDay` gives the share of value that has settled three cycles after every trade was answered. The prototype had 128 sure places for each member and window, where we have 22 a cycle.

| Day | Before | Prototype | Now | Blocks take | µs a trade |
|---|---|---|---|---|---|
| 100,000 in tight chains | 89.3% | 91.3% | **91.2%** | 6 s | 20 |
| The same, giving up after 3 s | 22.1% | 91.3% | **91.2%** | 6 s | 20 |
| 100,000 of mixed priorities | 38.8% | 41.0% | 41.1% | 10 s | 48 |
| A million funded | 100% | 100% | 100% | 44 s | 16 |
| A million exactly net-funded | unfinished | 100% | 100% | 60 s | 23 |
| A million in tight chains | 31.8% | 87.0% | 87.3% | 68 s | 27 |
| A million of mixed priorities | | 46.8% | 48.1% | 78 s | 52 |
| Two million in tight chains | | 86.2% | 86.4% | 132 s | 27 |

We tried to win back the first two rows' tenth of a point, one change at a time, and on a second seed too. Nothing did. The mixed day moves by half a point with any change at all, so its gain is luck.

| 100,000 trades, seeds 1 and 2 | Chains | Mixed | µs a trade in chains |
|---|---|---|---|
| 1,000 steps of search for each trade, as at first | 91.22, 91.66 | 40.91, 41.81 | 25 |
| 2,000 steps | 91.25, 91.68 | 40.75, 41.69 | 33 |
| **300 steps** | 91.18, 91.58 | 41.12, 42.43 | 19 |
| 150 steps | 90.48, 91.16 | 40.21, 41.59 | 14 |
| 500 sure places | 90.94, 91.48 | 40.89, 41.90 | 34 |
| 300 steps, and no searches in large passes | 90.09, 90.59 | 40.60, 42.26 | 13 |
| 300 steps, and windows half as large again | 91.20, 91.75 | 40.40, 41.52 | 17 |

So a window now has at most ten million steps, which is 300 for each trade of a full one. The hardest days of [20,000 trades](netting.md) lose 0.2% of their value by that.

## Hostile members

`BenchmarkHostile` gives how late a stranger's funded dated payment settles, with blocks every 2 s, among 180 members. One and ten members played five loads. Sixty played the two worst: parts that pass to and fro, and a gridlock that is renewed in every block. All together played only the latter.

| Members, each with its 11,650 trades | 1 | 10 | 60 | 179 |
|---|---|---|---|---|
| Late by | 2 s | 10 s | 56 s | 124 s |

Each trade pays for one admission, a few windows and three misses, and unpaid work fits in half a budget. So the delay grows in proportion to the trades that are open, and doesn't build up. It stays under 2 s and one more for each member. That is no proof.

**At the start of a business day, one member can do far more.** It may have 2^20 trades in spare room, and a gridlock of those made the payment 160 s late. We aimed at 4 s. That would leave a member about 25,000 trades, and an honest member's night is larger.

**Equal shares refused the peak day.** Its busiest member has 11,362 unmatched sides at once, against a share of 11,650, and 38,520 if the other sides are 10 s late. One pair then needs 4,271, against 1,456. On real machines 15,419 rows were refused.
A larger share would lengthen every delay above. So sides that wait only for their match may take 2^15 places of spare room. By the budget's counts, having all of them lapse at once adds 0.3 s for each member. We have not played that.

## The night on real processes

Four validators and the desks shared four cores, with 500,000 dated trades. Every ending was as the workload said, in every run.

- **Emergency blocks shut transfers out.** A slow closing block made the next height end empty. Every empty block had a whole budget, so it and its closing block were slow too, and so on: no transfer got in for 37 s. The ledger's own benchmarks could not show that. Now only the closing block of a proposed block has a whole budget.
- **The budget was up to four seconds, and not one.** Its counts came from a faster processor, and a step of netting counted for half of its time. New counts brought the longest closing block of a mixed day from 3.9 s to 2.7 s.
- **Clients send their open trades again** when a relay fails. That took 41% of each ledger node, and left execution under a third of a core. They now pace that.
- **A closing block still took 5 s,** since every desk fetches its receipts at once. Halving the budget would double what hostile members can do all day. So only trades in spare room count for more, and the night takes 28 s of blocks in place of 18.

| One run each | Immediate rows a second | Clients | Worst immediate wait | Late rows | Last ending |
|---|---|---|---|---|---|
| At first | 2,000 | 180 | The cores were full before the night, and most rows had no answer | | |
| The same | 500 | 3 | 37 s | 13,547 | 40 s |
| Envelopes, one whole budget a pair, and new counts | 1,500 | 12 | 57 s | 57,819 | 66 s |
| Paced resending too, on five cores | 1,500 | 12 | 16 s | 8,157 | about 21 s |
| **Smaller slices too** | 1,500 | 12 | 7.1 s | 0 | 43 s |
| The same at full size, on another seed | 5,000 | 180 | 41 s | 387,952 | 93 s |

At full size the four cores were full before the fault, and execution got a fifth of one. So that run shows only that the endings are right.

On the ledger alone (`BenchmarkNight`), two million trades all end as their workload says, in 106 s of blocks and 41 s of a core.

## A budget that follows the network

On the standard deployment a whole budget took 0.6 to 1 s of a core, and the slowest machines gave a ledger node under half of one. Pairs of blocks took 3 to 12 s, though batches that were sent again had their part in that.

| Option | |
|---|---|
| A smaller fixed budget (argued) | Every hostile delay above grows by as much, on any machine |
| Go by the iteration that won (argued) | With 30% away, three heights in ten miss their first proposer anyway |
| **Go by the gap between blocks' times** | Kept. Once the chain is an interval late, that gap is how long a pair took |

A pair of over 3 s cuts the budget, by at most half and to no less than a quarter, and a punctual one gives an eighth back. We tolerate that much since the dated trades have a deadline too: a window can't be paused, and at one window a pair the night takes over 60 s.
A faulty proposer can make pairs slow, and so can make a backlog last up to four times as long. The first slow pair comes at the whole budget.

On the standard deployment the night then ended after 62 s in place of 91, and its pairs settled at 2 to 3 s. Transfers still waited up to 25 s, for another reason: a block had to wait for the hash of the day's books, which took over a second of a core beside the night's first work.
Most of that was the growing of lists in memory that the VM had never touched. Writing them in pages left 272 MB of garbage in place of 811.

A due trade of the night takes 13 µs, or 12 with huge pages. Half of that is about 25 operations on five B-trees, and a quarter is the windows' searches.

## Two targets that we missed at first

[funded-trades.md](funded-trades.md) takes both up again, and has the newer figures.

**The tenth of a point.** We tried again, on three seeds of 100,000 trades in chains. Nearly any change moves the value by ±0.2, in no steady direction.

| | Seeds 1, 2 and 3 | µs a trade |
|---|---|---|
| As it is | 91.18, 91.60, 91.28 | 15 |
| Three times the steps | 91.24, 91.66, 91.32 | 22 |
| Ten times | 91.24, 91.74, 91.18 | 34 |
| The improving gets the steps that repairing has left | 91.17, 91.57, 91.28 | 19 |
| Half of a window fresh, in place of three quarters | 90.50, 91.12, 90.72 | |
| Windows of 40,960 | 90.78, 91.18, 90.96 | 16 |
| Windows of 65,536, with twice the steps | 91.77, 92.16, 92.00 | 15 |
| One window for all | 92.38, 92.76, 92.60 | 13 |

So the loss comes from settling one window before the next is seen, and only much larger windows win it back. Twice the size would pass the prototype at no cost in time. But the least that a closing block can do would then be 0.7 s of a core, which is what made transfers late. We kept the size.

**A hostile member at the start of a day.** No quota can mend this: the busiest honest members need the same room, and two members can sign for each other. Nor can speed, which would have to be 40 times as great.
A stranger's trade would have to overtake the moment in hand. It could do so without changing any ending if its positions covered all the open trades that debit them. That takes a sum for each such position, a queue of due trades for each member, and a new step in the rules. It would help no trade that needs netting. We have not built it.
