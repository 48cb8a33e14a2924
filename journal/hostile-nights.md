# Hostile nights, and where a night's time goes

This follows [a-night-without-pauses.md](a-night-without-pauses.md) and [one-run.md](one-run.md#hostile-members). Each figure is one run.

## Ten hostile members

`BenchmarkHostile/ten`, on a crowded Xeon. Pairs of blocks follow at once while the clock is behind, so a trade that is in its first block can read up to 2 s late.

| Load | A stranger's funded payment is late by | Its circle |
|---|---|---|
| Sides, parts, funded payments | 1.0 to 2.0 s | 1 to 2.5 s |
| Flips, last calls, followers, groups | 1.3 to 1.8 s | 4 to 6 s |
| A stream, a gridlock, repos | 1.5 to 2.0 s | 8, 10 and 12 s |
| Holds and releases, before and after [bug 1088](bugs/bug-1088-releases-had-a-gridlock-netted-again.md) | 1.5, 1.8 s | 86, **30 s** |
| The same on groups, after it | 1.8 s | 28 s |

A funded trade that falls due with a hostile night [now overtakes too](bugs/bug-1087-a-funded-trade-waited-for-a-nights-judging.md). We first let that happen at every due time. Small backlogs then vanished from five scripts that need one, and it gains nothing there, so it takes 4,096 trades.

In `BenchmarkWorstBlock`, ten members' longest block took 0.3 to 0.8 s, but 1.5 s for searches of links, and up to 5 s for [bug 712](bugs/bug-712-a-nights-first-block.md). One member's mixed gridlock took 0.9 s at most, but kept the clock behind for 1,236 s of 2 s blocks, in which the budget stays at a quarter. We did not play ten members'.

## A stranger's circle: designed, and not built

[Bug 287](bugs/bug-287-netting-waits-for-a-hostile-night.md) could be mended for chains and circles by a wider meaning of *funded*: the greatest set of one due time's trades in which each debited position holds all that it owes, with what the set brings it.
That set only grows as a backlog is worked off, so no gift can spoil it. And once any self-supporting part has settled, the rest is the greatest set of what is left. So a stranger's part could overtake, as long as the clock sees its changes after it has judged the singly funded trades, and before it looks for the set.

Three things stopped us:

- Whether an outcome is `netted` would follow the budget. A backlog's gift can make a circle's trades singly funded, after they have overtaken as a set. The random days and the audit both hold that mark fixed.
- A circle of over 131,072 trades can't be booked, and whether a piece is that large depends on what has overtaken. A cap for each member needs a count that the backlog can't change, and repos, claims and rolled trades all do.
- Hard days would be copied twice.

It would still leave every contested trade behind the gridlock.

## The night on 64 validators

24 ledger nodes and the desks share 32 cores of an AMD EPYC, without AVX-512. 30% of stake is killed at the due time.

| | Last ending | Worst immediate wait |
|---|---|---|
| `2adf9fcb` | 12.1 s | 7.3 s |
| `e018375b`, which also has [huge pages](cheaper-rows.md) | 10.1 s | 5.0 s |
| `repo-night` at `995e35bf`, on a machine that waited 262 s for its host | 12.0 s | 7.0 s |
| Two million trades, at those two | 45 to 50 s, and 50 s | |

The first three had no late row and no wrong ending. The last two figures are from the bench's progress lines: we stopped both runs before their audits, so their endings are not checked. Their pairs took 1.7 to 2 s, and the three relays that returned 15 s into the night did not vote until it was nearly over.

**The roofline.** The ledger alone takes 2.3 s for this night on that machine when it is idle. But in the first run all cores were full for 8 s. A node spent 10 s of processor time: 5.2 in the ledger, 1.1 on checkpoints, 0.8 on the tree of outcomes, 0.7 in the API and 0.6 on storing.
Nothing follows the first pair for 2 s, and each later pair leaves the clock idle for 0.45 s. So with seven pairs, even a ledger that cost nothing would take over 5 s.

| Change | What it does by itself |
|---|---|
| The first closing block has three quarters of a budget | It ends 47,000 trades, where it ended 7,000. Its time hides in the idle 2 s |
| Judging counts twice as much | It took three times as long for its count as settling did. That is half of the row above's budget |
| Lists made at their size, one tally for a block's slices, knots in the order of their bonds, and legs that aren't copied | Together 4.9 to 6.5 µs a trade became 4.6 on the EPYC, with huge pages. We can't tell them apart: like runs here differ by a fifth |
| Half a budget in the next two blocks too (argued) | On 2,000 validators that would add to the worst wait, which has the least slack |

## A restart in a night

At full size, the first blocks after a black start took 4 and 2.7 s. A sixth of that added up the million due trades, since a restart forgot the sums that closing blocks prepare. Another sixth kept the agenda's sums in a Go map.
A night is now added up as its trades are loaded, and those sums are in a table whose slots are fetched ahead. In `BenchmarkBlackStart` a transfer takes 4.0 µs, where it took 9.6, and loading takes 4.2 s, where it took 3.9.

## The mixed day of 2,000

Its fall from 88.7 to 82.5% is that one seed's. On 16 seeds, before and after [the shorter decision](a-shorter-decision.md):

| | Mean value | Range | Of `top` | Robbed |
|---|---|---|---|---|
| Before | 80.8% | 42.8 to 90.1% | 83.1% | 8 |
| After | 81.8% | 70.9 to 91.0% | 86.4% | 0 |
| With eight circle passes, or eight times the spare steps | 81.8% | the same | 86.4% | 0 |
| With ten times the solver's steps | 80.3% | 58.8 to 91.0% | 85.1% | 2 |
| Trying dropped trades until nothing gains, or also without their chains | 81.6, 81.5% | | 86.2, 86.0% | 0 |
| Eight more searches, each of which takes back a third of the dropped trades | 82.4% | 72.0 to 91.0% | 86.6% | 0 |

On that seed the search finds 84%, and the checks cost under two points. So it is a local best of the first repair. The last row's gain isn't worth several times the steps in every cycle, and we changed nothing.
