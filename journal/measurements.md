# Measurements, from commit to commit

[The documents](performance.md) give only the newest measurement of each thing. This entry keeps the earlier ones, and the comparisons between commits.
The reports and CSV files of the runs that the documents no longer cite are under `docs/performance` at `c729de6`.

## On 2,000 validators

These ran in [the usual setting](performance/earlier.md#the-setting), one run each. "Before" is the first version, whose figures are from 125 two-core VMs. A busy validator could borrow less from idle ones there,
and later runs were pinned to match that. A few runs were built just before their commit was rebased onto others: those of `cef34ee`, `bf17399`, `6bc5cac` and `a65c09f`.

The runs from `056eab7` on were taken on slower VMs, which lost up to a quarter of their time to other tenants. On those, `e674636` had a healthy p99 of 2.86 s and not 2.71, and a relay took 0.20 core and not 0.16.

### When 30% of stake drops

These are the slowest 1% and the slowest, in seconds, of the transfers due from 10 s before the drop to 30 s after. The target is 3.6 and 5.0 s. Before, the worst of the first three
was 5.01 and 6.33 s.

| 30% of stake | `db50f69` | `b6a3c24`, pinned | `6bc5cac`, pinned | `a856d24`, pinned, slower VMs |
|---|---|---|---|---|
| A region is killed | 2.75, 2.98 | 2.91, 3.12 | 3.09, 3.56 | 3.22, 3.73 |
| The largest are killed | 2.83, 3.14 | 2.89, 3.10 | 2.95, 3.23 | 3.70, 4.20 |
| It is cut off silently | 2.79, 3.94 | 2.86, 3.80 | 2.98, 5.04 | 3.02, 4.57 |
| The coming proposers and collectors are paused | 3.22, 3.70 | 3.34, 3.64 | 3.30, 3.65 | 4.34, 4.87 |

In the first three runs the worst p99 is **3.34 s**, and the worst wait **5.04 s, which misses its target by 0.04 s**. That was in the first seconds of a silent cut, which a desk can notice only by waiting.
The plot below is of that run.

**The fourth run misses the target for p99, at 4.34 s.** We did not play the older code's outages on those VMs, so we can't say how much of that is the machines. On one machine with 250 validators, where the
coming proposers were paused, the two ran in turn: `e674636` gave 2.78, 2.78 and 2.95 s, and `86c9875` gave 3.02, 2.94 and 2.69 s.

At `c5b8fc1`, pinned, the four gave 2.94 and 3.13 s, 2.98 and 3.27 s, 3.00 and 3.35 s, and **5.21 and 5.84 s**. In the last, the first block after the pause won in emergency mode, and its closing block was attested
1.5 s after the height had opened. But the receipts came 2 s later still, with an empty emergency block. That is what happens when a closing block gets no seal, because validators had also voted for a lower iteration's.
With 70% present it takes only 3% of stake to do so, and paused collectors make it likelier, since certificates then arrive out of order. We infer this from the heights, and have no log of the votes.
In 96 simulated outages of 2,000 validators the worst wait was 4.24 s, and 4.19 s at `c729de6`, so we don't think that the work on busy relays caused it.

![Four outages of 30% of stake](outages.png)

### What a validator costs

| Healthy, pinned (`cef34ee`) | Before | Target | Reached |
|---|---|---|---|
| The mean validator | 0.042 core | 0.025, and 0.005 more for the closing block | **0.026 core** |
| A leaf | 0.031 core, 110 MB, receives 168 KB/s | 0.012 core, 40 MB | **0.011 core, 33 MB**, receives 6 KB/s |
| A relay | 0.20 core | no more | **0.16 core**, 150 MB, receives 480 KB/s |

Sending is uneven. A relay that a busy desk has chosen sends its batches to all the others, and the busiest sent 12.5 MB/s. The median relay sent 86 KB/s.
Across outages and returns the mean was 0.024 to 0.030 core. Over 11 minutes the median relay grew to 189 MB, with its positions.

#### Since waiting trades and changes of the table

| Healthy, pinned, the same slower VMs | p99 | A leaf | A relay |
|---|---|---|---|
| `e674636`, before them | 2.86 s | 0.014 core, 33 MB | 0.202 core, 144 MB |
| `056eab7`, with them | 2.86 s | 0.014 core, 39 MB | 0.204 core, 193 MB |

Most of that memory has [been won back](cost.md) since. With 250 validators, in those three pairs of runs, a relay took 128 to 133 MB before and 136 to 139 after, and a leaf 28 MB and 32 to 33.

### Changing the table

All of these are pinned. A healthy run on the same VMs had a p99 of 2.86 s.

| | p99 | Worst | Late rows | Commit |
|---|---|---|---|---|
| Half the stake changes hands in three steps (`succession`). During each change | 2.94, 2.93, 3.00 s | 3.17 s | 0 | `056eab7` |
| The same, and 30% loses power during the second step and stays away through the third (`succession-drop`) | 13.42 s | 16.48 s | **14,175** | `056eab7` |
| Again, after [two repairs](changing-roles.md#on-2000-validators) | 5.42 s | 6.36 s | 0 | `1ec414b` |
| 500 validators replace their keys at once, and 40 s later 400 restart with a new build | 15.76 s | 17.00 s | **26,630** | `1ec414b` |
| Again, with [16 keys to a change](governance.md). About 180 keys were in force when the run ended | 3.52 s | 4.31 s | 0 | `a856d24` |

### Other loads and faults

| | Before | Later | Commit |
|---|---|---|---|
| Healthy, pinned, with a target of 3.3 s | p99 4.78 s | p99 2.71 s, worst 2.98 s | `cef34ee` |
| 500 ms blocks, across a 30% drop | p99 3.4 s | p99 1.82 s | `b6a3c24` |
| Ten members offer 100,000 a second: the others' wait | | p99 5.71 s, worst 9.02 s | `b6a3c24` |
| `handover` | worst 63 s | worst 3.33 s | `cef34ee` |
| `dark`: a stall of 45 s | | confirming 5.6 s after it; p99 53.21 s, worst 56.24 s, no late row | `db50f69` |
| 16 faults | 35,720 rows late | none | `e99d16a` |
| `mute` | | p99 18.80 s, worst 21.58 s, **65,697 rows late** | `f5fc935` |
| `mute`, after a first repair | | p99 13.90 s, worst 20.42 s, **33,100 rows late** | `bf17399` |

`mute` broke the promise through [faults in the Go client](failover.md#relays-that-hear-but-arent-heard). The first run that passed, at `6bc5cac`, also logged the client's pool once a second.

### Under attack

Before, three attacks stopped settlement for good. Three of the seven at `e99d16a` were later played again. Their first p99 and worst wait had been 4.33 and 5.16 s for `swamp`, 4.08 and 5.57 s for `lie_and_flood`,
and 3.26 and 3.99 s for `equivocate`. Those equivocators were banned at once, through a fault in the bench, so that figure shows little.

The 1,000 simulated attacks at `f5fc935` ran when bans still lasted 30 s. At `67b285b`, 70 such runs gave a p99 of 5.95 s and a worst wait of 7.24 s.

## On one machine

These ran on [a machine with 32 cores](performance/one-machine.md). Waits are in seconds, and every run is shown. No run had a violation.

### 250 validators, before and after

`c1b0bfa` is the last design, in which every validator kept a ledger and a receipt waited for the next block of transfers. Both commits played the
same files, in turn: a million accounts, 50,000 bonds and 3,000 transfers/s. The largest validators, with 30% of stake, are killed 40 s into a 70 s load.
"Healthy" is the first 30 s, and "the drop" is the rest. Costs are over the whole run.

    bin/tidelab workload --out load --validators 250 --accounts 1000000 --bonds 50000 --duration 70s --fault-at 40s --scenario absence
    bin/tidelab bench --workload load --out results    # at c1b0bfa: bin/tidewater bench
    scripts/measure-drop drop results
    bin/tidelab audit --workload load results

| | `c1b0bfa` | `5c9cd0b` |
|---|---|---|
| Healthy, p99 | 4.51, 4.43, 4.47 | 2.63, 2.60, 2.61 |
| Healthy, worst | 4.64, 4.56, 4.57 | 2.75, 2.73, 2.76 |
| Across the drop, p99 | 4.63, 4.63, 4.59 | **2.80, 2.83, 2.79** |
| Across the drop, worst | 5.49, 6.13, 5.97 | **3.21, 3.08, 2.95** |
| Relays | 17 | 25 |
| A relay's cores | 0.31, 0.28, 0.30 | 0.25, 0.25, 0.24 |
| A leaf's cores | 0.034, 0.026, 0.029 | 0.016, 0.016, 0.016 |
| Mean cores | 0.053, 0.043, 0.047 | 0.039, 0.039, 0.038 |
| A relay's MB | 126 | 128 to 130 |
| A leaf's MB | 93 to 95 | 28 |
| A relay sends, MB/s | 2.6 to 2.8 | 0.5 |
| A leaf receives, KB/s | 145 to 147 | 3.6 |

Mean CPU falls less than a leaf's, because there are more relays now. Both kinds cost more here than
in [the runs on 2,000 validators](performance.md), which had other machines, so compare costs only within a table.

#### Coming back

The same network, with `--scenario handover` or `--scenario dark` in place of the last three flags ([what they do](../docs/bench.md)).
`c1b0bfa` has no rule by the clock, so its records were judged by the later `tidelab report`. It played each scenario once.

| Scenario | Commit | The machine | Late rows | Worst wait |
|---|---|---|---|---|
| `handover` | `c1b0bfa` | to itself | 175,036 | 57.6 |
| | `5c9cd0b` | shared with `dark` | 0, 0, 0 | 4.63, 4.63, 4.54 |
| `dark` | `c1b0bfa` | to itself | 71,685 | |
| | `e262417` | to itself | 0, 0, 0 | 5.93, 3.63, 3.14 |
| | `5c9cd0b` | shared with `handover` | **35,876, 3,892, 23,884** | **17.8, 11.3, 15.8** |

In `dark` the wait is the audit's, which runs from when 70% of stake counts again, 10 s after the restart. With the machine to itself, the chain moved
5.7 to 6.1 s after the restart, and the backlog of about 135,000 transfers then took another 7 to 10 s.
The audit found no promise broken in the runs without late rows, and only the 10 s in the others.

**`dark` has little slack when CPU is short.** In its three failures a second network of 250 validators ran on the same cores, and restarted most of its
own at about the same moment. Every relay must check every signature of the backlog, so the time to clear it probably follows the CPU that relays get.
The two sets of runs also differ in commit, and the later one was not tried on a shared machine.

### All 2,000 validators don't fit

    bin/tidelab workload --out load --validators 2000 --accounts 1000000 --bonds 50000 --duration 40s
    bin/tidelab bench --workload load --out results    # and with --parameter relay_stake_percent=67

One run of each at `e262417`, at 3,000 transfers/s. All 2,000 validators start and vote, but the cores are then full, with a fifth to a third of
their time in the kernel and hundreds of threads waiting. Both runs were stopped after 150 s, start-up included, so neither has a report or an audit.

| Relays' share of stake | The last progress line that we kept |
|---|---|
| 75%, the default | 19 s into the load, 38 rows were answered and 52,879 were waiting |
| 67% | 65 s after the load began, 25,051 of 120,000 rows were answered, after up to 54 s |

At the costs in the first table, 200 relays and 1,800 leaves need about 80 cores. [The journal](cost.md#relays-and-leaves-where-the-cpu-goes) says where they go.

### Against the baseline

Here and in the next section, leaves still kept ledgers, and a receipt waited for the next block of transfers.

64 healthy validators, 3,000 transfers/s for two minutes, a million accounts and 50,000 bonds. The two commits ran at the
same time, not in turn, on 16 cores each, and changed sides for the second run.

    bin/tidelab workload --out load --validators 64 --accounts 1000000 --bonds 50000
    scripts/measure main load bin/tidelab bench    # and the same with a build of the tag

| Commit | p99 | Worst | Mean cores | Busiest | Median MB | Mean KB/s sent |
|---|---|---|---|---|---|---|
| `baseline` (`e26da0c`) | 4.50, 4.47, 4.52 | 4.70, 4.67, 4.72 | 0.063 to 0.069 | 0.31 to 0.35 | 119 | 439 to 441 |
| `bd4ceb6` | 4.49, 4.48, 4.53 | 4.73, 4.68, 4.88 | 0.063 to 0.070 | 0.31 to 0.38 | 127 to 128 | 439 to 443 |

Both answer every row, with p99 under 5 s. At this load they don't differ, except that the later one takes 8 MB more.

### Against the baseline, in an outage

200 validators (13 relays) with Solana-like stake, 3,000 transfers/s for 45 s, 100,000 accounts. At 12 s, 30% of stake is paused for
good, those with roles first; who they are depends on each run's keys. The commits ran in turn, each alone on the 32 cores.
Waits are from 10 s before the pause to 30 s after.

    bin/tidelab workload --out load --validators 200 --duration 45s --fault-at 12s --scenario absence --victims roles --means pause
    scripts/measure main load bin/tidelab bench    # and the same with a build of the tag

| Commit | p99 | Worst | Unanswered | Mean cores | Busiest | Median MB, all / relays | Mean KB/s sent | Busiest sender, MB/s |
|---|---|---|---|---|---|---|---|---|
| `baseline` (`e26da0c`) | 4.70, 4.67, 4.81 | 6.12, 4.95, 5.16 | 0, 0, 0 | 0.052 to 0.059 | 0.38 to 0.48 | 52 / 60 | 455 to 493 | 15.2 to 19.9 |
| `e980202` | 4.60, 4.63, 4.63 | 4.85, 4.79, 4.88 | 0, 0, 0 | 0.049 to 0.057 | 0.30 to 0.36 | 54 / 85 to 86 | 495 to 528 | 11.0 to 13.7 |

The later commit's p99 is lower by less than the baseline's own range, and the host took 6% of the CPU time in the baseline's third run.
Its busiest validator works less. Against that, its relays take 26 MB more, and it sends 5% more at the median.

A build between the two [collapsed in one such run of three](network.md), on a machine that it shared with a second network.
Here neither commit did, and the cores were about 70% idle: so these runs don't show that the collapse is cured when CPU is short.

Again with the largest 30% paused (`--duration 40s --fault-at 10s --seed 302`, without `--victims`), three runs of each in turn:

| Commit | p99 | Worst | Mean cores | Median MB, all / relays | Mean KB/s sent |
|---|---|---|---|---|---|
| `baseline` (`e26da0c`) | 4.71, 4.77, 4.73 | 4.95, 5.21, 4.97 | 0.059, 0.051, 0.053 | 51 / 59 to 60 | 453, 478, 472 |
| `dff2f8b` | 4.54, 4.54, 4.51 | 4.80, 4.90, 4.62 | 0.047, 0.044, 0.044 | 51 / 78 to 79 | 187, 186, 182 |
