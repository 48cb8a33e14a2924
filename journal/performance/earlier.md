# Measurements of earlier designs

These are from before validators and ledger nodes were parted, and mostly from larger machines, which hid what small ones show. [The current figures](../performance.md) replace them.
We keep them for what has not been measured again, and [the journal](../measurements.md) has older ones still.

A transfer's *wait* runs from when the workload says to send it until its desk has verified the receipt. With 2 s blocks, the unluckiest transfer waits 2 s for the next block,
and then for the votes on that block and on its closing block. *p99* is the wait that only the slowest 1% exceed.

No run gave a desk a wrong outcome. Some broke the promise of a receipt within 10 s: see [where the promises are not kept](../../docs/known-issues.md).

## The setting

There are 2,000 validator processes, with stake as skewed as Solana's. They run on 30 eight-core VMs, and the desks on three four-core VMs, which makes 252 cores.
The three regions have round trips of 80, 120 and 160 ms. 180 members with a million accounts and 50,000 bonds make 3,000 uneven
transfers a second, half of them DvP. Every receipt is verified.

Some runs are *pinned*: each VM is divided into four pairs of cores, and about 16 validators are confined to each pair, so that a busy validator can borrow little from idle ones.
Their reports count each pair as a machine.

Each result is one run. Its commit links to its report, which has the flags. To repeat one, run this on every machine, as [bench.md](../../docs/bench.md#on-many-machines) explains:

    tidelab workload --out load --validators 2000 --accounts 1000000 --bonds 50000 WORKLOAD_FLAGS
    tidelab bench --workload load --out out --data data --hosts hosts.csv --host ROW --start-at TIME BENCH_FLAGS

Then run `tidelab report` on the gathered records, which audits them too.

## When 30% of stake drops

This is the main number: the wait of the transfers that are sent from 10 s before the drop to 30 s after it. The target is a p99 of 3.6 s and a worst wait of 5.0 s.

| 2,000 validators, pinned | p99 | Worst | Commit |
|---|---|---|---|
| Healthy, for comparison | 2.86 s | 3.05 s | [`056eab7`](2000/healthy.json) |
| A region is killed | 2.94 s | 3.13 s | [`c5b8fc1`](2000/four-outages.json) |
| The largest validators are killed | 2.98 s | 3.27 s | `c5b8fc1` |
| The stake is cut off silently | 3.00 s | 3.35 s | `c5b8fc1` |
| The coming proposers and collectors are paused | **5.21 s** | **5.84 s** | `c5b8fc1` |

**The fourth outage misses both targets.** Its first block of transfers had no receipts until an emergency block had followed it: [the journal](../measurements.md#when-30-of-stake-drops) has what we know.
Since then the validator has gained one check in its API, and lost [a rule that spared the fallback collectors](../attacks.md#a-repair-that-opened-a-hole).

Here is the same figure for the two earlier versions. Each played one workload on the same VMs, in which the largest validators are killed for good.

| 2,000 validators, pinned | p99 | Worst | The mean validator: cores, and KB/s sent | The median one's memory |
|---|---|---|---|---|
| [The baseline, `e26da0c`](2000/absence-baseline.json) | 5.18 s | 5.57 s | 0.045, 469 | 122 MB |
| [The first version, `c1b0bfa`](2000/absence-c1b0bfa.json) | 4.84 s | 5.26 s | 0.043, 178 | 96 MB |
| [`c5b8fc1`](2000/absence.json) | **2.96 s** | **3.15 s** | 0.034, 70 | 34 MB |

And these are 250 validators on one 32-core machine, with the coming proposers and collectors paused. The new code ran in turn with each old version, three times.

    tidelab workload --out load --validators 250 --accounts 1000000 --bonds 50000 --duration 42s --fault-at 12s --scenario absence --victims roles --means pause --seed 9304

| 250 validators | p99, s | Worst, s |
|---|---|---|
| `e26da0c` | 4.74, 4.67, 4.75 | 5.80, 4.91, 5.02 |
| `5b4c3a5`, in turn with it | 2.79, 2.66, 2.72 | 2.94, 2.90, 2.82 |
| `c1b0bfa` | 4.64, 4.57, 5.36 | 5.13, 4.69, 5.78 |
| `5b4c3a5`, in turn with it | 2.69, 2.69, 2.84 | 2.83, 2.90, 3.02 |

## What a validator costs

| Through [those four outages](2000/four-outages.json) | Target, when healthy | CPU | Memory |
|---|---|---|---|
| A leaf | 0.012 core, 40 MB | 0.012 core | 35 MB |
| A relay | 0.20 core | 0.22 core | 175 MB |

At `cef34ee` a leaf received 6 KB/s and a relay 480 KB/s. Sending is uneven, because a relay that a busy desk has chosen sends its batches to all the others.
The busiest relay sent 12.5 MB/s, and the median one 86 KB/s.

## Changing the table

A *row* is one transfer of the workload. It is *late* if it waited 10 s with 70% of stake connected, by [the bench's rule](../../docs/specification/workloads.md#who-is-connected-and-what-is-late). These runs are pinned.

| | p99 | Worst | Late rows | Commit |
|---|---|---|---|---|
| Half the stake changes hands in three steps (`succession`). During each step | 2.94, 2.93, 3.00 s | 3.17 s | 0 | [`056eab7`](2000/succession.json) |
| The same, and 30% loses power during the second step and stays away through the third (`succession-drop`) | 5.42 s | 6.36 s | 0 | [`1ec414b`](2000/succession-drop.json) |
| 500 validators replace their keys at once, and 40 s later 400 restart with a new build. About 180 keys were in force when the run ended | 3.52 s | 4.31 s | 0 | [`a856d24`](2000/rotations.json) |

On one eight-core VM, 100 validators took a rolling upgrade. The new build was killed on 30% of stake and rolled back, and then a good one took effect. No row was late, and the p99 was 2.64 s (`67b285b`).

## Settlement

These ran on one eight-core VM, with 16 validators. The ordinary transfers are 3,000 a second.

| | Target | Reached | Commit |
|---|---|---|---|
| 20,000 trades in chains and circles fall due at once; five seeds | 95% of the linear relaxation's value in 20 s | [98.6 to 99.0%](../netting.md), in 3.9 s at most | `056eab7` |
| A million trades wait: ordinary transfers' p99, two runs | within 0.3 s | 2.46 and 2.50 s, against 2.39 and 2.40 s. A relay needs 2 GB | `056eab7` |
| One coupon after another to 100,000 holders: ordinary transfers' p99 | no block late | 2.41 s, against 2.39 s. A coupon takes 10 to 18 s | `67b285b` |
| An hour of random faults, with 38 stalls and a ten-minute window for refs: a relay's memory and disk over the last half | flat within 5% | **missed:** memory 6.1 and 7.6%, disk 9.5 and 4.4% | `462690c` |

The soak's figures are the highest five-minute mean against the lowest, for the median relay and for one that was never restarted. Both level off after a quarter of an hour. After that, memory
rises with each stall's backlog and disk dips when relays lose theirs. But the second relay's means went from 108 to 116 MB, so an hour can't rule out a slow leak. No row was late, and no answer wrong.

![A relay's memory and disk in the soak](soak.svg)

## Other loads

The runs in this section and those below date from before waiting trades and changes of the table were built, and had faster VMs.

| | Target | p99 | Worst | Commit |
|---|---|---|---|---|
| 500 ms blocks, across a 30% drop | p99 2.2 s | 1.82 s | 2.86 s | [`b6a3c24`](2000/half-second-blocks.json) |
| 15,000 a second for 3 minutes | p99 4 s | 2.91 s | 4.59 s | [`b6a3c24`](2000/rate-15000.json) |
| Ten members offer 100,000 a second: the other members' wait | worst 10 s | 6.55 s | 9.01 s | [`a65c09f`](2000/greedy-members.json) |

At 15,000 a second a relay takes half a core. We have not tried 30,000 on 2,000 validators.

## Coming back

This is the time from a validator's process starting to its first vote. It includes waiting for the next block of transfers, so it moves in steps of about 2 s.

| | Target | Leaves: median, last | The last relay | Desks' worst wait | Commit |
|---|---|---|---|---|---|
| 1,600 return after 2 minutes, a quarter with empty disks and a quarter with old ones | 10 s; a relay with a lost disk 30 s | 4.0 s, 6.1 s | 6.0 s; with a lost disk 5.9 s | 2.98 s | [`e99d16a`](2000/mass-return.json) |
| 400 leaves return after 10 minutes | the same, within 2 s | 4.0 s, 4.1 s | | 3.03 s | [`cef34ee`](2000/long-absence.json) |
| 1,848 return, and 20 s later the largest 30% are killed (`handover`, plotted below) | no late row | 5.1 s, 5.2 s | 5.2 s | 3.33 s | [`cef34ee`](2000/handover.json) |

A relay's return takes longer the larger the ledger is. It also takes longer the longer the relay was away, up to the length of the window for refs. The journal has the figures, for [up to 30 million positions](../catching-up.md) and
[up to two hours](../ref-window.md#the-return). In the four outages at `c5b8fc1`, the last relay voted again after 8.07 s.

![Waits in the scenario handover](handover.png)

## Overlapping faults

The schedules from `baton` on have bursts of 12,000 transfers a second. [promises.md](../../docs/specification/promises.md#a-second-checker) describes them.

| Schedule | Stalls | p99 | Worst, stalls included | Late rows | Commit |
|---|---|---|---|---|---|
| `dark`: 45 s without power, then 70% return | 45 s, and confirming 7.7 s later | 53.30 s | 56.22 s | 0 | [`a65c09f`](2000/dark.json) |
| [16 faults](2000/compound-faults.json) | 9 s, and confirming 1.5 s later | 11.14 s | 12.52 s | 0 | [`e99d16a`](2000/compound.json) |
| `baton` | none | 3.56 s | 4.05 s | 0 | [`f5fc935`](2000/baton.json) |
| `crossfire` | none | 3.40 s | 6.34 s | 0 | [`f5fc935`](2000/crossfire.json) |
| `stalls` | 20 s, and confirming 2.7 s later; 10 s, and confirming 6.9 s later | 23.47 s | 25.35 s | 0 | [`55ae9fd`](2000/stalls.json) |
| `mute` | none | 3.68 s | 5.90 s | 0 | [`6bc5cac`](2000/mute-1.json) |
| `mute`, with another seed | none | 4.11 s | 6.36 s | 0 | [`a65c09f`](2000/mute-2.json) |

These are newer, and add changes of the table and waiting trades (`--lifecycle 0.3`). The worst wait is counted from when a row was owed, so it leaves out a stall.

| Schedule, pinned | Bursts | Worst wait | Late rows | Commit |
|---|---|---|---|---|
| `turncoats` | yes | 6.11 s | 0 | [`c5b8fc1`](2000/turncoats.json) |
| `boomerang` | no | 8.18 s | 0 | [`c5b8fc1`](2000/boomerang.json) |
| `sleepers` | yes | **10.25 s** | **37** of 734,106 | [`c5b8fc1`](2000/sleepers.json) |
| `blackouts` | no | **11.42 s** | **2,075** of 470,397 | [`c5b8fc1`](2000/blackouts.json) |

## Under attack

30% of stake misbehaves in one way after another, for a minute each (`--scenario attacks`). The target is a p99 of 6 s and a worst wait of 10 s.
[bench.md](../../docs/specification/workloads.md#misbehaviour) describes the attacks.

| Attack | p99 | Worst | Commit |
|---|---|---|---|
| `equivocate` | 2.85 s | 3.10 s | [`a65c09f`](2000/attacks-2.json) |
| `swamp` | 4.62 s | 5.75 s | `a65c09f` |
| `lie_and_flood` | 3.05 s | 4.68 s | `a65c09f` |
| `censor` | 4.97 s | 7.01 s | [`e99d16a`](2000/attacks-1.json) |
| `lie_in_roll_call` | 3.31 s | 4.28 s | `e99d16a` |
| `drop_votes` | 2.93 s | 3.26 s | `e99d16a` |
| `stuff` | 4.81 s | 5.34 s | `e99d16a` |

In the simulator, an adversary that knows the schedule attacked 2,000 validators 1,000 times, with 35 strategies in turn (`tidelab sim attacks --seeds 1000`, at `f5fc935`).
The p99 was 5.97 s and the worst wait 8.22 s. That only just meets the target, and six strategies taken alone have a p99 over 6 s. [The journal](../attacks.md) has each one.
