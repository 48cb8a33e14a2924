# The last check at full size

## The questions

One machine can't hold 2,000 validators with 198 ledger nodes, and the simulator's costs are only estimates. So these need the standard and the roomy deployment:

1. Where does a peak day's wait go, machine by machine, and at what rate does the network stop keeping up? This comes first, on a short loan, since it tells what to speed up.
2. Does the round's final code meet each day of the target, beside `76608ced` on the same machines?

[where-the-time-goes](where-the-time-goes.md) answers the first. This page answers the second.

## The runs

The build is `4a8d3308`. What landed later changes only clients that have no key, the desk's commands, tests and documents. The VMs were two-core EPYCs of the Zen 5 kind, with AVX-512 off, which are the quickest that we have had. There were 249, and two standard deployments ran side by side on them, each with three machines of desks. Then all 249 played the roomy one. The workloads' seeds are 9501 to 9520, and none had been used. Every run is here, and [the reports](full-size) have these names. No outcome was wrong in any.

| Report | Day | p99 around the worst fault | Worst wait | Late rows | Must |
|---|---|---|---|---|---|
| `peak-day-39` | Peak day, from the generator of `76608ced` | 3.55 s | 4.32 s | 0 | 3.6 and 5 s |
| `peak-day-42` | Peak day, with chains | **3.86 s** | **5.91 s** | 0 | The same |
| `peak-day-43` | Another | **4.36 s** | **8.20 s** | 0 | The same |
| `peak-day-41` | The files of 39, with `76608ced` | 7.80 s | 9.62 s | 0 | |
| `peak-day-40` | The files of 39, without `249e6523` | 4.10 s | 5.82 s | 0 | |
| `peak-day-45` | The files of 42, with 1 s blocks | **3.40 s** | **5.23 s** | 0 | 3 and 5 s |
| `peak-day-44` | The same, with 400 ms | **3.95 s** | **5.89 s** | 0 | 3 and 5 s |
| `night-9` | Night, with two outages. It ended in 14.8 s, and relays were back in 9.9 s | 5.26 s | 5.97 s | 0 | 8 s at worst; 30 s; 20 s |
| `grey-day-10` | Grey day, on 300 relays | 4.70 s | 5.56 s | 0 | 6 and 9 s |
| `deep-book-4` | Deep book | 3.03 s | 3.50 s | 0 | No late row |
| `overlap-2` | Overlap | 4.18 s | 5.73 s | 0 | No late row |
| `breach-2` | Breach | 6.45 s | 8.09 s | 0 | No late row |
| `lost-region` | Lost region. The table was mended in 22.6 s | 3.27 s | 3.74 s | 0 | No late row; 60 s |
| `black-start-2` | Black start. After the restart the backlog took 35 s, and the night 72 s | | | **114,484** | No late row |
| `peak-day-46` | Roomy: the files of 42, with 400 ms. Chains took 3.5 and 8.1 s at p99 | **2.57 s** | 3.15 s | 0 | 2 and 4 s; 6 and 12 s |
| `overlap-3` | Roomy: overlap, with 400 ms | 1.92 s | 3.94 s | 0 | 3 and 5 s |
| `black-start-3` | Roomy: black start. The backlog took 17 s, and the night 35 s | | | **3** | 20 and 60 s |

So the peak day's p99 is under half that of `76608ced` on the same files and machines. But only one of its three runs meets its figures, and these are quick machines: [on Zen 3](roomy-deployment.md#the-standard-deployment-after-the-changes) an earlier build missed those of the night and the grey day too. We played no control for those two days here.

**What these runs don't show.**

- The breach's version changed from 163 to 167 s, after its 30% had returned, since the keys' changes were ahead of it (bug 1260). So a drop at the very change has been played only on small networks. The last key was in force at 277 s. Its worst waits came as the last two quarters were upgraded, and not from the liars.
- The deep book's desks had compared all positions, and were still looking up the 2 million open trades when the validators' hosts left, at 425 s. We interrupted them at 440 s. So that look-up is not whole.
- The breach and the lost region were not played on the roomy deployment.

## The highest rate, and the client's trade

The ramp is [that of the first question](where-the-time-goes.md#the-highest-rate), with three machines of desks. Each cell has the p99 of two spans of 10 s.

| Offered a second | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 | 60,000 |
|---|---|---|---|---|---|---|
| `ramp-3` | 6.2, 3.1 | 3.2, 3.1 | 3.2, 6.2 | 3.4, 3.5 | 3.4, 4.4 | 5.3, 5.7 |
| `ramp-4`, without `249e6523` | 2.9, 2.8 | 6.5, 3.6 | 2.9, 3.0 | 3.0, 3.1 | 3.3, 4.1 | 6.4, 5.2 |

Neither had a late row. We did not trace the three spans of 6 s at low rates. In both runs some rows were *sent* over 3 s late, as in the breach, which used the same desks' machines, so we suspect those. Apart from them, 50,000 a second keeps p99 under 5 s.

We kept `249e6523`, the client's early departure. It was 0.55 s better on the peak day and no clear loss at 60,000. But that is one pair, in which the other run had more time stolen, and two peak days of one build differ by more.

## Where the time goes now

This is `peak-day-42`, in milliseconds, counted as [before](where-the-time-goes.md#the-table).

| | Limit | Half | 90% | Last | Computing | Kernel and packets | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Held | 80 | 75 | 118 | 186 | 31% | 15% | 0% | 4% | 49% |
| Executed | 185 | 245 | 389 | 657 | 40% | 18% | 1% | 4% | 38% |
| Ratified | 240 | 337 | 363 | 397 | 36% | 17% | 1% | 4% | 42% |
| Sealed | 400 | 664 | 688 | 723 | 22% | 19% | 1% | 5% | 53% |
| The whole block, until it is stored | 400 | 680 | 730 | 839 | 30% | 19% | 1% | 4% | 47% |

A row took 2,171 at the median and 3,644 at p99, which is 1.5 times the limit for both. The last machine was last for a fault in 18 blocks, for stolen time in 18, for more work in 13, and for waiting on others in 9.

## What stands in the way

| Missed | The measurement |
|---|---|
| The peak day's 3.6 and 5 s, in two runs of three | The slowest 1% of `peak-day-42` spend 2.6 of their 4.0 s before their block opens. They miss a block at a drop or a return, and that costs a whole interval. |
| Short blocks on the standard deployment, 3 s | The pace falls back at each peak: `peak-day-44` has 341 heights where the roomy run has 779. Two ledger nodes often share two cores, and a row costs each 13 µs where 10 were wanted. |
| The roomy deployment's 2 s | Only the first drop and return miss. The other three faults have 1.6 to 1.7 s. The median machine had 0.38 of its two cores stolen. |
| The black start | Relays that share two cores load and execute slowly, which is bug 1405. The three late rows of the roomy run look like bug 1406. [The index](README.md) has both. |

## The rig

A spare machine fetched each host's records when a run had ended, and made the report, so no machine waited for ours. That and the two deployments side by side fitted 19 runs into an hour. In all we used about 615 core-hours.
