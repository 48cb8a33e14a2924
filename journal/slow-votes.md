# A window for slow votes

**The problem** is [bug 1772](bugs/bug-1772-slow-votes-turn-desks-away.md). The window is what a relay can check and execute in 5 s, and a block takes half of it. When a pair takes 10 s for its votes, the ledger works a fifth of the time, and desks are refused. The traces of a crowded day at full size show that: from the second slow pair on, the busiest clients were refused once or twice for each row.

## Options

| | |
|---|---|
| Let the window span the last pair | Not built. A pair is also slow when its block is large, so each block would be larger than the last |
| Take the pair's time less this relay's own work | Not built, for the same reason: a relay with a machine to itself is twice as quick as the others, and would take their work for votes |
| **Time the two blocks apart, and allow four times the relay's own time for executing** | Kept: `mempool/overhead.go`. The first block's ratification needs no execution at all |

A relay proposes by the quicker of the last two pairs, so one outage changes no block. It takes from desks by the pair under way, since the rows that are refused in a slow pair are the ones that wait longest.

What it demands of other relays' blocks still goes by the plain window. So a relay that has just returned, or has an older build, is never taken for a censor. The stretch ends at four times and at three full blocks, and [the bound by memory](memory-under-load.md) comes after it.

The ceiling on a heavy member had the same mistake: any pair of over 2 s counted as crowded. Now its load must explain an eighth of that time. On congested links neither change applies, since there the load is slow in a way that no speedometer shows.

## Measured

The simulator had 12 relays with cores to spare, and syncs of 500 ms, so that a pair took about 9 s when empty. A row cost about 0.1 ms to check and 0.04 ms to execute, and blocks were limited to 8 MiB, so that express lanes carried as little as at full size. The load was 3,500 rows a second for 120 s. These are single runs, of the first version, in which a relay took and proposed by the same window.

| | Median wait | Worst | Never answered | The oldest rows of the last blocks |
|---|---|---|---|---|
| Before | 27.7 s | over 56 s | 25,082 | 30 to 56 s, and rising |
| Stretched | 22.9 s | 39.9 s | none | 12 to 20 s |

**What failed.** Three earlier stand-ins showed nothing: among few relays the express lanes are so large that the window never held anybody back. A fourth, where executing took 8 s of a pair, showed the price. Blocks grew from 82,000 rows to 117,000 and pairs from 18 s to 25, for 3% more rows a second. The oldest row of a block was then 27 s old in place of 44, but the median wait rose from 38.5 to 43.6 s.

**What is left.** This keeps a backlog from growing on top of slow pairs. It makes no pair shorter: with pairs of 5 s, a row still waits up to 10 s.
