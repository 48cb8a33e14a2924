# Release 0.4 at full size

This is a model-run check, by a model that wrote none of the code.

## The result

**No outcome was wrong and no node crashed in eight runs of the new build, and we found no regression beyond [some small costs](#what-the-fixes-cost).** On the same files and machines it has an eighth of release 0.3's late rows in the black start, and about 1% of them on the crowded day. **But both days still have late rows, so the target is missed.** The peak day has none, and misses its 3.6 and 5 s in all three runs.

## The questions

[The last runs at full size](climbs.md) came before the changes to standbys, repair, rations and censoring. One machine can't hold 2,000 validators with up to 560 ledger nodes, and the simulator's costs are estimates. So these needed the standard deployment:

1. With the default quotas and new seeds, does the final code give only right outcomes on the peak day, the black start, the crowded day and the upgrade day? How many rows are late?
2. What do this release's fixes cost, beside release 0.3 on the same files and machines? Has any later fix undone a gain?
3. Where does the time go now?

## The method

New is `19158f4b`, and 0.3 is `d6e4ef6e`. What landed after that changes observers, standbys, the gateway, commands, resending after a restart, and an archive's index during a repair. It has not run at full size.

The validators had 37, 42 and 43 two-core VMs in three regions, 80, 120 and 160 ms apart, and the desks three of eight cores. All were AMD EPYC of the Zen 5 kind (family 26, model 2), with `GODEBUG=cpu.avx512f=off`. Packets pass through tunnels on the VMs' own cores. The slowest VM took 2.6 times as long as the quickest to make the workloads. The runs used 250 core-hours.

Each build played with its own bench and clients, by [the manual's commands](../docs/performance.md#the-setting). The new build made all workloads and reports. All runs had the default quotas, and no instruction was refused for lack of room. In the black starts we ended the validators at 285 s, when the desks had finished.

## Every run

They are in the order in which they ran, and [the reports](full-size) have these names. None was left out or repeated. *Stolen* is what the hosts kept of a VM's two cores, as the mean and the most. A *return* runs until a restarted relay has caught up and votes.

| Report | Build | Seed | p99 around the worst fault, s | Worst wait, s | Late rows | Returns: nine in ten, and the slowest, s | Stolen |
|---|---|---|---|---|---|---|---|
| `peak-day-50` | New | 12011 | 3.67 | 6.13 | 0 | 12, 15 | 0.08, 0.57 |
| `rough-start-5` | New | 12021 | 34.1 | 91.9 | **27,349** | 38, 85 | 0.09, 0.66 |
| `crowded-day-5` | New | 12031 | 17.2 | 21.4 | **548** | 34, 69 | 0.14, 0.51 |
| `upgrade-day-5` | New | 12041 | 4.41 | 5.68 | 0 | 7.4, 19 | 0.10, 0.81 |
| `rough-start-6` | 0.3 | 12021 | 63.2 | 114.0 | **216,197** | 50, 125 | 0.11, 0.74 |
| `crowded-day-6` | 0.3 | 12031 | 21.0 | 23.6 | **48,427** | 42, 71 | 0.20, 0.74 |
| `peak-day-51` | 0.3 | 12011 | 5.28 | 6.31 | 0 | 11, 16 | 0.11, 0.82 |
| `rough-start-7` | New | 12022 | 35.5 | 81.2 | **9,149** | 33, 81 | 0.09, 0.73 |
| `crowded-day-7` | New | 12032 | 14.4 | 18.0 | **237** | 34, 67 | 0.15, 0.51 |
| `peak-day-52` | New | 12012 | 3.63 | 6.00 | 0 | 9.8, 14 | 0.08, 0.68 |
| `peak-day-53` | New | 12013 | 4.01 | 5.26 | 0 | 13, 17 | 0.10, 0.78 |

Every row had its answer, and all 180 members' positions were compared. The black start's waits are of immediate transfers, and include the 20 s of darkness. In `rough-start-6` the kernel killed two of 0.3's ledger nodes for lack of memory. In the new build's crowded days only misbehaving validators were accused, and the logs show no ban of an honest one.

| Seconds from the quorum's restart | `rough-start-5` | `rough-start-7` | 0.3 |
|---|---|---|---|
| The first new receipt | 7.8 | 8.6 | 10.4 |
| The backlog is gone | 19.8 | 36.3 | 47.4 |
| The night has ended | 71.6 | 67.6 | 93.8 |

**Two of these figures flatter.**

- In `rough-start-5` the backlog had gone just before the second outage, which made another. That one lasted until about 36 s, as in the other run.
- On the crowded day under 70% of stake counts for about 30 s, and no row can be late then. 30,972 and 26,153 rows waited over 10 s, against 105,669 with 0.3.

## Where the time goes

These are the first run of each day. Times are milliseconds after the median block's opening, until half, 90% and the last of the machines with a relay had finished. The shares are of their cores' time until 90% had stored the block. [The limit](where-the-time-goes.md#the-limit) is a proposal and four rounds of votes across the regions, and for a row also the wait for the clock.

| | Limit | Peak day | Black start | Crowded day | Upgrade day |
|---|---|---|---|---|---|
| Held | 80 | 83, 131, 223 | 89, 130, 246 | 583, 972, 1,493 | 83, 136, 271 |
| Executed | 185 | 270, 465, 783 | 434, 809, 1,482 | 1,042, 1,751, 3,903 | 210, 443, 1,379 |
| Ratified | 240 | 386, 406, 484 | 330, 368, 419 | 1,210, 1,435, 3,807 | 319, 362, 447 |
| Sealed | 400 | 721, 751, 829 | 749, 788, 825 | 1,898, 2,503, 7,386 | 635, 677, 844 |
| Stored | 400 | 761, 805, 1,004 | 785, 887, 1,779 | 1,968, 2,943, 13,658 | 689, 868, 1,672 |
| A row: median, p99 | 1,480, 2,460 | 2,184, 3,579 | 2,724, 32,256 | 3,650, 16,071 | 2,184, 4,026 |
| Computing | | 32% | 41% | 36% | 40% |
| Kernel and packets | | 17% | 22% | 28% | 20% |
| Disk | | 0% | 0% | 0% | 0% |
| Stolen | | 4% | 5% | 8% | 5% |
| Idle, waiting for votes and others' execution | | 47% | 32% | 28% | 35% |
| Blocks whose last machine was last for a fault | | 18 | 11 | 27 | 33 |
| For more work | | 11 | 57 | 29 | 14 |
| For stolen time | | 21 | 21 | 11 | 14 |
| For waiting on others, or not measured | | 11 | 0 | 2 | 0 |

**The peak day** is at 1.5 times its limit, at the median and at p99.

**The black start** has answered nearly all the stall's rows 16 and 17 s after the quorum's restart, against [a limit of 13](climbs.md#where-the-rough-starts-time-goes-now). About 99% of its late rows come later, from the two pairs at the second outage. Those took 7.8 and 3.9 s to seal in one run, and 5.6 and 3.9 s in the other. In the first of them the closing block came 5.3 and 3.6 s after the ratification, while the slowest relays executed. That is [bug 1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md), as before. About 100 more transfers in each run were answered only during the night, and the worst waits are of that kind.

**The crowded day** is slowest from 80 to 100 s, with the second change, the liars and the old disks. Two pairs took 7.0 and 8.8 s in `crowded-day-5`. From 80 to 90 s the machines were 13% idle and 37% in the kernel, and sent 2.1 million packets a second. Four of the five that were most often last had four or five ledger nodes. In `crowded-day-7` one pair also took 7.4 s at the cut, of which 5.2 s were its ratification, and that made rows late by under 1 s. We didn't trace it further.

## What the fixes cost

Each pair is one run of each build on the same files, new first. So a few percent can't be told from noise, and the hosts kept more from 0.3 in all three.

| New, and 0.3 | Peak day | Black start | Crowded day |
|---|---|---|---|
| A ledger node's cores | 0.229, 0.218 | 0.359, 0.385 | 0.061, 0.061 |
| Its memory, MB | 803, 794 | 2,094, 2,505 | 462, 488 |
| It sends, MB/s | 2.65, 2.62 | 2.34, 2.31 | 0.47, 0.47 |
| The cores of a relay's validator | 0.038, 0.041 | 0.040, 0.042 | 0.068, 0.071 |
| A leaf's cores | 0.011, 0.012 | 0.011, 0.011 | 0.015, 0.014 |
| A machine's packets a second | 5,814, 6,270 | 6,334, 6,717 | 10,890, 15,168 |
| The cores of all desks | 3.28, 3.31 | 3.56, 3.35 | 2.26, 1.94 |
| A relay's median return, s | 8.9, 7.6 | 15.6, 19.3 | 12.3, 18.6 |

- **A ledger node takes at most 5% more on the peak day.** The other two new runs had 0.217 and 0.220 core.
- **Desks take 16% more on the crowded day,** and 6% more in the black start. [Seconders](seconders.md) would explain that, but no run had them alone.
- **A relay may return about 1 s later on the peak day:** 8.0 to 8.9 s at the median, against 7.6.
- **In the black start, the last group's relays first vote later:** after 6.8 and 5.5 s at the median, against 4.4. The earlier pair of runs shows that too. They had all caught up sooner, in 33 and 32 s against 54.

## What this doesn't show

- Whether the later fixes cost anything beside `743a04f8`, the build of the last runs. We didn't play that here. The black start's backlog and night, and the peak day's p99, are about what they were there, though those processors were the slower Zen 3. Release 0.3's night went from 105 s there to 94 s here, and its peak day got worse. So a loss of a tenth or so is not ruled out.
- Standbys, observers or a restart at full size. These days have none.
- The night, the grey day and the other disasters on the final code. So [the grey day's suspected slowdown](climbs.md#the-grey-days-slowest-rows) is neither confirmed nor ruled out.

## The manual's other figures

We compared the performance page's figures for the full size and for one machine with their reports or the journal, and found none wrong. But its "now" for one machine was release 0.3, and the night and the grey day each stood twice, from different builds. The page now names each build, and keeps the newer figure. The netting benchmark gave its table's figures again at `1b1d8bcf`.
