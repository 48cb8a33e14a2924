# Funded trades settle as they fall due

This follows [settlement-clock.md](settlement-clock.md). Times are single runs on three cores of a busy VM. Values, and delays in block time, are exact.

## The problem

- One member's spare room made a stranger's funded payment 160 s late ([284](bugs/bug-284-a-hostile-night.md)).
- On the standard deployment, transfers waited up to 9.2 s during the night. Pairs of blocks took up to 4.4 s. With 30% away, a block needs the check of nearly the slowest relay, and that was still executing the last closing block. The clock had 56% of the ledger nodes' processor time, in 29 profiles.
- The study's day of chains settled 91.18% of its value, and the prototype 91.3%.

The first two share a cause. Two thirds of a night's trades could settle in any order, yet each joined three trees, was searched from and was netted.

## Options

| Option | |
|---|---|
| A lower quota (argued) | It would refuse an honest member's night |
| Admit only so many of a member's trades in each cycle (argued) | That cuts an honest member's chains and circles apart, and near give-up times force all in at once anyway |
| A clock for each connected set of trades (argued) | One honest trade, or one gift, joins the hostile set to everyone's |
| Settle funded trades inside the cycle (argued) | To overtake, a trade must know its cycle's time, and hostile last calls decide that |
| Go on until no more trades become funded (argued) | That would take chains too, but needs the very queues that we want to spare |
| **Judge all trades of a due time, then settle the funded ones as of that time** | Kept |

A backlog only lowers what a position owes or raises what it holds, so a trade that is funded now will be so at its turn. Overtaking is thus no rule, and the naive ledger knows nothing of it. Closing legs, market claims, sweeps, payouts and instructions that await their turn can make new debts, and a trade that they might touch doesn't overtake.

Our mistakes:

- Overtaking first judged and settled in one pass, so one trade's proceeds made the next funded. Two of the 24 quick days caught that.
- What a position owes must be on the agenda too, or a trade that enters later changes an earlier one's judgement.
- Due times had never shown in an outcome. Now that they do, two days in 1,000 showed that the ledgers rolled a due time differently over an added holiday.

It costs about 30 to 90 bytes for each open trade, and 0.5 µs as it enters. A hold must now come before the due time, and not just before the next cycle.

| The night, on the ledger alone | µs a trade | Longest closing block | Blocks take |
|---|---|---|---|
| Before | 16.1 | 0.96 s | 28 s |
| Funded trades alone | 8.9 | 0.54 s | 22 s |

The surcharge for spare room was 4,000. On full cores, 6,000 gave 24 s of blocks, of which the longest took 1.2 s of processor time. We took 9,000, which gave 30 s and 0.9 s.

A day that is all funded takes 4 to 6 µs a trade, where it took 16.

## The property

A quarter of the random days now have accounts that are about funded. Four days of 10,000 then failed, and three of the causes were older than this change:

| Day | Cause |
|---|---|
| 1904 | A trade overtook while a side awaited its turn, whose other side had awaited its own and then entered |
| 3727 | A market claim's number follows the budget, and decided its window. Claims now come before other payments |
| 3392 | A linked group debited a position, which then offered a trade of higher precedence. The drain didn't look again |
| 6485 | A trade that was admitted on an added holiday lapsed at the right time, but out of order |

With those mended, all 10,000 pass. The quick test keeps those days.

## Hostile members

`BenchmarkHostile` now times a stranger's funded payment, and a circle of its own that needs netting. Cells have the seconds by which each was late, at a surcharge of 6,000. We played two again at 9,000: 268 became 308, and 70 became 92.

| Load | One | Ten | One at midnight | Ten at midnight |
|---|---|---|---|---|
| A gridlock | 0, 0 | 0, 8 | 0, 174 | 2, 322 |
| A gridlock of repos | 0, 0 | 0, 10 | 0, 268 | |
| Funded payments | 0, 0 | 0, 0 | 0, 34 | 2, 70 |
| Linked groups | 0, 0 | 0, 0 | 0, 36 | |
| Sides that lapse | 0, 0 | 0, 0 | 0, 30 | 0, 64 |
| Parts | 0, 0 | 0, 8 | | |
| A stream of gridlocks | 0, 0 | 0, 6 | | |
| Holds and releases | 0, 0 | 0, 4 | | |
| Flips, last calls, or a chain of links | 0, 0 | 0, 2 | | |

Two members can take all the spare room, so more add only their shares. Judging all 2^22 trades that can be open takes 2.1 budgets, so by the counts any number of members delay a funded trade by at most 6 s. That holds for 91 trades of a member in each block, and for more if fewer members are hostile.

Reading the code for more loads found one. Each moment was charged for going through all open payouts, so among 2,500 honest coupons one member's last calls would have kept the clock behind for good. A moment now looks only at those that are due.
An issuer with thousands of due coupons that it can't pay could still do that. We have not played it.

## The tenth of a point

A trace showed that the early windows settle nearly all their trades, since an account that is short for the day has cash until the end. So the last window alone chooses what fails.

| 100,000 in chains, one change each | Seeds 1, 2 and 3 |
|---|---|
| As it was, with or without funded trades | 91.18, 91.60, 91.28 |
| Each window may spend only its share of an account's cash | 90.31, 90.97, 90.97 |
| The smallest 12,000 trades are kept for the end | 90.48, 91.17, 90.80 |
| Five times the steps in the pass that follows | 91.18, 91.60, 91.28 |
| The last window is a quarter larger | 91.29, 91.74, 91.55 |
| **Half as large again** | **91.35, 91.74, 91.69** |
| Twice as large | 91.69, 92.07, 91.94 |

A window can't be paused, so we took the middle size, which a pass pays for once. It lowered the mixed day to 40.75%, and tracing that found [288](bugs/bug-288-held-back-for-an-empty-claim.md).

| Day | Prototype | Now |
|---|---|---|
| 100,000 in chains, also if they give up after 3 s | 91.3% | 91.35% |
| 100,000 of mixed priorities | 41.0% | 90.6% |
| A million in chains | 87.0% | 87.4% |
| A million of mixed priorities | 46.8% | 48.1% |
| Two million in chains | 86.2% | 86.5% |
| Funded or exactly net-funded | 100% | 100% |

The larger mixed days gained little, and may still jam: a window can put off nearly all its trades for a few with priority. Holding back also takes up to 1.4 s of such a window, which the budget now counts, and their closing blocks take 2 s.
