# Blocks that pace themselves

*[Short blocks](short-blocks.md) has since changed the aim and the averaging.*

## The problem

Two-thirds of a calm wait is for the next block, but a shorter interval was slower on crowded machines. A block's votes cost every machine the same work however few rows it has. With 500 ms blocks the chain simply ran flat out, and every round waited for a core. On the standard deployment the peak day's p99 went from 7 to 24 s.

**The roofline** is the pair of heights itself: four rounds of votes, about 0.45 s with round trips of 80 to 160 ms. A row waits up to one such gap, its batch, and then its own pair: about 1.2 s.

## What to go by

| Signal | Why not, or why |
|---|---|
| How long rounds take | Everyone sees the same, with no message. But from validation to the closing block took 0.26 s on idle machines, 0.35 s in an outage and 0.5 s flat out, and round trips differ more than that between networks. So steep a rule also magnifies each relay's noise into a disagreement on the opening. And execution grows with the gap, so a long gap would justify itself. Not built |
| A block that comes late | It shows only once the machines are already full, and a proposer can be late at will. Not built |
| A process's wait for cores | Sixteen validators that wake together wait on an idle machine too. Not built |
| **The machine's idle time** | 34% against 60% busy in the same runs. Chosen |

## How to agree

| Way | Why not, or why |
|---|---|
| Each proposer moves the gap a step, and the blocks' times carry it | No message. But a faulty proposer has a step too, and a stall or a full block wipes the memory |
| A median of the last proposers' check-ins | A faulty 30% has the median of nine a tenth of the time, and it takes five blocks to react |
| **Each relay tells all, if its word could move the gap** | Chosen. Nothing is sent while there is room, or at the default interval |

The gap is the shortest that keeps the median relay's machine 45% busy, by stake, and the slowest that a Check needs about 65%. A faulty third can't lengthen it while the others are present. It can shorten it to what the quickest honest relays need, which is no worse than the fixed interval was. It can also tell relays different things, so the emergency block is requested no sooner than with 2 s blocks.

## What failed

- **Dating.** Half of the tickets dated their block one *interval* after its parent, for the sake of slow clocks. The next block then opened at once, so in an outage gaps of 2 s alternated with 0.9 s. They now yield only once there is a sign of a slow clock.
- **A reading for each pair** came just after the next block had opened, so a step in the load cost a whole further block. There is now one for each height.

- **Aiming at 60%.** An idle network filled its machines that far with votes, and the first rows took them past 100%. Slow rounds then make repairs, so it stayed there for 20 s, though the gap was 2 s by then: a p99 of 5.5 s, against 3.3 s at 45%. One seed still collapsed at 45%, to 12.9 s, so empty blocks aim at 28%, which gave 3.7 s. At 20% a roomy network began with gaps of 1.4 s. The simulator makes this start harder than life, since packets begin to cost only 1.5 s before the first row.
- **The same aim for the slowest in an outage** sent a half-idle network straight to 2 s: 3.16 s against 3.00.
- **Telling every change.** All machines get busy together, so at a drop 280 relays each sent 280 packets, and each held up its own next vote by 0.1 s. On 1,000 validators with 1 s blocks that gave a p99 of 4.3 s. Now only a relay whose word could move the gap speaks, the largest first, to twelve peers at a time: 2.8 s.
- **A client that assumes long gaps until it has seen two** changed nothing.

## Results

Simulated with `--slowness 1.3 --cost Tunnel=260us --cost Signature=8us`, 2,500 rows a second that weigh as 10,000, and 30% losing power. Each is the p99 of a whole run of 20 s, in seconds. Other work on a block's cost landed meanwhile, so rows are of slightly different builds.

| Validators, machines | Busy at 2 s | 2 s blocks | 250 ms | Its gaps |
|---|---|---|---|---|
| 100, 10; three seeds | 54 to 67% | 3.15, 3.72, 3.71 | 3.23, 3.66, 3.44 | 2.0 |
| 100, 20 | 26% | 2.92 | 2.49 | 1.0 to 1.7 |
| 100, 100 | | about 2.9 | 1.72 | 0.6 |
| 2,000, 250; 16 s | | not run | 2.54 | 0.8 to 1.0 |

Without pacing, 500 ms blocks on 14 machines had 5.02 s against 3.24. On the first 48 s of the peak day, on 100 validators and 24 machines, intervals of 2,000, 1,000, 500 and 250 ms gave 3.13, 3.25, 2.94 and 3.04 s. There the return of 58 validators sets the tail.

On real processes, on an idle AMD EPYC without AVX-512: 3,000 rows a second from 18 clients for 22 s, with 30% killed at 12 s, and the same round trips. Each figure is the p99 of six runs, as the median and the range.

| Validators, cores | 2,000 ms | 1,000 ms | 500 ms | 250 ms |
|---|---|---|---|---|
| 40 on 6, with the desks | 2.70 (2.66 to 3.18) | 2.79 (2.61 to 3.27) | 2.68 (2.57 to 3.24) | 2.85 (2.71 to 3.14) |
| 10 on 8 | | | | 1.46 (1.35 to 2.22) |

The forty are about half busy with 2 s blocks, so they stay near 2 s, and may give up a gain that they had room for. On three cores of a machine that other work filled, 250 ms had 6.2, 5.9 and 5.0 s in turn with 4.1, 6.8 and 4.9 s at 2 s, which tells nothing.

**2 s is missed at full size, and a quicker pace doesn't buy it.** Aiming at 65%, with two sequential iterations, gave 2.83 s. With 30% away a pair takes 0.55 s to its closing block and 1.05 s to its receipts, and a row must reach its relay 0.45 s before the block opens. Those are what is left.

**An absent proposer** costs 0.15 to 0.3 s, at two heights in five. With `sequential_iterations=3` the next proposer follows at once, and the roomy 100 went from 1.94 to 1.71 s. It is no default, since each faulty sequential proposer can waste a timeout, and the longest wait has no room for that.

## Counting in seconds

Checkpoints, `keep_blocks`, listings, the waits for stragglers, readmission, leaves' keep-alives, turns of amendments and the ledger's idea of a stall now go by time, or by the longest gap. Checkpoints stay on multiples of their interval, and where the gap can vary they skip those that come too soon. Left in heights on purpose: how far a ledger node may lag and still serve desks, the age of Ready votes, and what a bucket's archive keeps on disk.
