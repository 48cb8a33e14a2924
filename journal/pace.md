# Blocks that pace themselves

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
| **Each relay tells all, when its need changes by a fifth** | Chosen. Nothing is sent while there is room, or at the default interval |

The gap is the shortest that suits present relays with the ledger share. That is the median machine when all are there, and one of the slowest in an outage. A faulty third can't lengthen it while the others are present. It can shorten it to what the quickest honest relays need, which is no worse than the fixed interval was. It can also tell relays different things, so the emergency block is requested no sooner than with 2 s blocks.

## What failed

- **Dating.** Half of the tickets dated their block one *interval* after its parent, for the sake of slow clocks. The next block then opened at once, so in an outage gaps of 2 s alternated with 0.9 s. They now yield only once there is a sign of a slow clock.
- **A reading for each pair** came just after the next block had opened, so a step in the load cost a whole further block. There is now one for each height.

## Counting in seconds

Checkpoints, `keep_blocks`, listings, the waits for stragglers, readmission, leaves' keep-alives, turns of amendments and the ledger's idea of a stall now go by time, or by the longest gap. Checkpoints stay on multiples of their interval, and where the gap can vary they skip those that come too soon. Left in heights on purpose: how far a ledger node may lag and still serve desks, the age of Ready votes, and what a bucket's archive keeps on disk.
