# Measurements of format 1

These were the figures of release 0.1. [Those of earlier designs](performance/earlier.md), [the comparison with CometBFT](performance/one-machine.md) and [the fault trials](performance/faults.md) have pages of their own, and have not been repeated.

A transfer's *wait* runs from when the workload says to send it until its desk has verified the receipt. With 2 s blocks, the unluckiest transfer waits 2 s for the next block,
and then for the votes on that block and on its closing block. *p99* is the wait that only the slowest 1% exceed. A *row* is one transfer of a workload, and it is *late* if it waited 10 s with 70% of stake connected, by [the bench's rule](../docs/specification/workloads.md#who-is-connected-and-what-is-late).

No run gave a desk a wrong outcome. Some had late rows: see [where the promises are not kept](../docs/known-issues.md).

## The setting

There are 2,000 validators, with stake as skewed as Solana's, and 198 of them have a ledger node. They run on 122 two-core VMs, and the desks on three four-core VMs.
The three regions have round trips of 80, 120 and 160 ms. 180 members with a million accounts and 50,000 bonds make 3,000 uneven transfers a second, half of them DvP. Every receipt is verified.

Packets pass through tunnels that use the VMs' own cores, and VMs differ in speed by up to two times. We rented two such sets, so each figure says which it is from. The old design, `62eb38a`, ran on both for comparison.
Each result is one run of `9b37551`, unless it says otherwise, and most link to their reports. **The validator has changed since,** so they show where it stood, and [the last section](#since-those-runs) says what is known of it now. To repeat a run, give this command on every machine, as [bench.md](../docs/bench.md#on-many-machines) explains:

    tidelab workload --out load --validators 2000 --accounts 1000000 --bonds 50000 WORKLOAD_FLAGS
    tidelab bench --workload load --out out --data data --hosts hosts.csv --host ROW --start-at TIME BENCH_FLAGS

Then run `tidelab report` on the gathered records, which audits them too.

## When 30% of stake drops

In the schedule `tag-team`, three different random groups, each with 30% of stake, drop out in turn. The first loses power at 12 s and restarts at 37 s. The second freezes from 52 to 72 s, and the third is killed at 87 s.
So those who have just returned are needed. The main number is the wait of the transfers that are sent from 10 s before a drop until 30 s after it. We give the worst of the three drops.

| The second set of VMs | p99 around a drop | p99 of the whole run | Worst | Late rows | The last validator votes again | The last ledger node is back |
|---|---|---|---|---|---|---|
| [Seed 1](performance/small-machines/tag-team-1.json) | 4.60 s | 4.22 s | 5.04 s | 0 | 7.7 s | 13.9 s |
| [Seed 2](performance/small-machines/tag-team-2.json) | 3.85 s | 3.60 s | 4.34 s | 0 | 5.6 s | 8.4 s |
| [Seed 3](performance/small-machines/tag-team-3.json) | 3.81 s | 3.54 s | 4.22 s | 0 | 6.8 s | 8.6 s |
| [`62eb38a`, seed 1](performance/small-machines/tag-team-62eb38a.json) | 10.77 s | 10.02 s | 12.68 s | 3,361 | 34.5 s | 34.7 s |
| Our targets | | 4.0 s | 5.5 s | 0 | 6 s | 10 s |

The longest waits come when the first group restarts, and not when any drops. On the first set of VMs, `62eb38a` had a p99 of 24.7 s, a worst wait of 26.7 s and 52,854 late rows.

Other drops, of one run each:

| | Set | p99 | Worst |
|---|---|---|---|
| [No fault](performance/small-machines/healthy.json). Our target for the worst wait is 3.3 s | 2 | 3.12 s | 3.44 s |
| [A random 30% is away for a minute](performance/small-machines/outage.json) (`--scenario outage --victims random`) | 2 | 3.56 s | 3.99 s |
| The same, with a random tenth of the ledger nodes held to a tenth of a core (`--scenario starve --starved random`) | 2 | 3.53 s | 4.12 s |
| [The same, with the *largest* tenth starved](performance/small-machines/starve-largest.json), so that no block can do without them. **72,222 rows were late** | 2 | 21.7 s | 22.8 s |
| [30% restarts every few seconds for a minute](performance/small-machines/crash-loop.json) (`--scenario crash-loop`) | 2 | 6.80 s | 7.65 s |
| [A region is killed](performance/small-machines/four-outages.json) (`--scenario four-outages --fault-for 16s`) | 1 | 3.50 s | 3.79 s |
| In that run, the 29 largest validators are killed | 1 | 5.74 s | 6.22 s |
| In that run, 30% is cut off silently | 1 | 3.53 s | 3.98 s |
| In that run, the coming proposers and collectors freeze, and the largest with them | 1 | 5.11 s | 5.41 s |
| No fault, but 1% of packets between regions are lost | 2 | 3.15 s | 3.61 s |

## What a validator costs

| The second set of VMs | Healthy | Through `tag-team` | `62eb38a`, through `tag-team` |
|---|---|---|---|
| A leaf | 0.015 core, 36 MB | 0.015 core | 0.018 core |
| A relay with its ledger node | 0.158 core, 203 MB | 0.20 core, 212 MB | 0.31 core, 184 MB |
| What the busiest node sends | 1.2 MB/s | 1.1 to 1.6 MB/s | 5.0 MB/s |

We wanted to halve a relay's CPU, and took off a third. [The journal](relay-cpu.md) says what is left.

## Emergency mode and attacks

With [every height forced into emergency mode](performance/small-machines/emergency.json) (`--force-emergency`), the p99 was 3.41 s and the worst wait 4.08 s. The busiest validator took 0.092 core and sent 310 KB/s, against 0.089 and 281 when healthy.

In [the scenario `attacks`](performance/small-machines/attacks.json), the largest 30% of stake misbehaves in one way after another, for a minute each. No row was late. [bench.md](../docs/specification/workloads.md#misbehaviour) describes the attacks.

| The first set of VMs | p99 | Worst | The busiest honest validator: cores, and KB/s sent and received |
|---|---|---|---|
| Before the attacks | 3.48 s | 3.82 s | 0.10, 417, 416 |
| `equivocate` | 4.76 s | 5.48 s | 0.15, 468, 663 |
| `censor` | 6.19 s | 8.33 s | 0.10, 287, 247 |
| `lie_in_roll_call` | 4.13 s | 4.95 s | 0.16, 524, 503 |
| `drop_votes` | 3.57 s | 3.90 s | 0.10, 305, 323 |
| `stuff` | 5.04 s | 5.74 s | 0.14, 638, 789 |
| `swamp` | 5.01 s | 5.51 s | 0.18, 523, 1,130 |
| `lie_and_flood` | 4.00 s | 5.59 s | 0.16, 424, 560 |

In the simulator, an adversary that knows the schedule attacked 2,000 validators 224 times, with 55 strategies in turn (`tidelab sim attacks`, at `e7c6b1a` and `9b37551`).
No wait reached 10 s, but three runs missed our own target of 8 s, the worst with 8.33 s. That is only a few seeds of each strategy. [The journal](anchors.md#under-attack) has the figures.

## Harder workloads

These have stake tables of their own, and bursts of 8,000 to 10,000 transfers a second. All ran on the first set of VMs. Only the first row is a whole run of `9b37551`, so the others show roughly where we stand, and no more.

| Workload | Relays | Result | Build |
|---|---|---|---|
| [`split-brain`](performance/small-machines/split-brain.json): partitions, and 160 validators with 30% of stake that attack | 125 | **3 rows of 374,353 late.** The worst wait was 10.4 s, in a burst under equivocation. The busiest honest validator then received nine times its healthy traffic | `9b37551` |
| `cutoff-whales`: three drops of 30%, two of them in bursts | 196 | None late, and 8.1 s at worst. The last ledger node took 33 s to return | `57e7f02`, with a repair to the client |
| `blackout`: everything loses power in a burst, and 70% returns | 125 | **17,436 late** in the whole workload. After further repairs, none in the 80 s around the power cut | Two builds just before `9b37551` |
| `tail-stampede`: 1,600 validators return at once, with 343 ledger nodes, in a burst | 443 | **Half of the rows late,** with waits of up to 40 s, in the 70 s around the return. All were answered. [The journal](many-relays.md) says why | Just before `9b37551` |

Not yet measured on these machines: the schedules `blackouts` and `sleepers`, trades that fall due during an outage, overload, and 2,000 equal stakes.

## Since those runs

The repairs below were made after `9b37551`. **None has run on the 122 VMs,** so these figures are evidence and not results. The simulator [has been wrong](../docs/simulator.md) about those machines before.

| Repair | Before | After | Measured |
|---|---|---|---|
| [A validator replaces a ledger node that hangs](hung-ledger-nodes.md). The worst wait with 30% down and a quarter of the ledger nodes frozen | 18.8 s | 5.5 s | On one machine |
| [A validator asks for an introduction at once after a long absence](starts.md). The last vote after a return | 5.1 to 6.7 s | 3.1 to 5.1 s | Simulated |
| [A cheaper ledger node](relay-cpu.md). A relay with its ledger node, against `62eb38a`. We aimed at half | 0.199 core, 138 MB | 0.111 core, 175 MB | On one machine, with 500 validators; medians of three |
| [Fewer relays and gentler returns](many-relays.md). The worst wait in `tail-stampede` | 40 s on the VMs | 6.7 s | Simulated |
| [A leaf is entitled to only a few relays](entitlement.md). The worst wait under `split-brain`'s equivocation | 8.5 s | 4.4 s | Simulated |
| The same, and [fewer appeals](longest-wait.md). What the busiest validator then receives, against its healthy traffic | 9 times on the VMs | 1.7 times | Simulated |
| [Padding excuses no first proposer](padding.md). The worst wait under that attack | 26.4 s | 4.9 s | Simulated, with 500 and 300 validators |

Other things were measured for the first time:

- **`tag-team`** has a p99 of 3.3 s and a worst wait of 3.8 s in the simulator. `cutoff-whales`, `blackout` and `sleepers` have no late row there, but **`blackouts` has some.**
- **Returns miss our targets in the hard workloads.** In the simulator the last validator votes after up to 9 s, and the last ledger node takes 17 to over 35 s.
- **When 20,000 trades fell due or lapsed just as 30% of stake froze,** no row was late and the worst wait was 3.5 s. That was with 200 validators on one machine, and two seeds.
- **Offered twice what it can carry for a minute,** a network on one machine answered every row, and its waits were normal as soon as the backlog was gone. But its worst 10 s settled only 68%, 41% and 71% of its peak [in three runs](overload.md). We aimed at 80%.
- **2,000 equal stakes** carried 1,000 transfers a second in the simulator, with no faults and a worst wait of 5.3 s. We have not shown 3,000.
- **In [247 simulated attacks](longest-wait.md#under-attack)** on 2,000 validators, no wait reached 10 s, and four passed our target of 8 s. [Other attacks](../docs/known-issues.md) do break the promise.

### After the numbered bugs

Each is one run, at `97663f6a`, or `4eeefb1a` for the simulated `tag-team` and `blackout`. The real ones had 20 cores of one machine that had other work too. None gave a wrong answer. A worst wait includes any stall.

| Workload | 250 real validators: late rows | Worst wait | 2,000 simulated: late rows | Worst wait |
|---|---|---|---|---|
| `tag-team` | 0 | 3.3 s | 0 | 4.9 s |
| `cutoff-whales` | 0 | 8.0 s | 0 | 5.5 s |
| `split-brain` | 0 | 29.1 s | 0 | 33.7 s |
| `blackout` | 0 | 40.4 s | None until [it was ended](bugs/bug-244-slow-anchors-at-full-size.md) | |
| **`tail-stampede`** | **24,940** | 15.4 s | **50,730, and [it was ended](bugs/bug-244-slow-anchors-at-full-size.md)** | |

With 16 cores of a quiet machine, the real `tail-stampede` had no late row in three runs. Its worst waits were 4.4 to 6.1 s, against 3.7 to 5.8 s at `cf174e89`.

### On 15 small VMs

`5ac29ca` has run on an eighth of the standard deployment: 250 validators on 15 two-core VMs, with three more for the desks and the same round trips. **That shows little about 2,000 validators,** since it has far fewer relays.
Each is one run, with the workload's regions folded into three. None gave a wrong answer.

| Workload | Relays | Late rows | |
|---|---|---|---|
| `tag-team` | 25 | 0 | The p99 was 2.99 s and the worst wait 3.40 s. The last vote came 2.9 s after the restart, and a relay took 0.134 core |
| `tag-team` with `62eb38a` | 25 | 72,180 | The worst wait was 3.92 s until the third drop. After it the chain went on but no desk was answered, and we did not find out why. A relay took 0.226 core |
| `blackout` | 23 | 0 | |
| `split-brain` | 15 | 0 | The worst wait under attack was 6.4 s |
| **`tail-stampede`** | 74 | **152,484 of 865,934** | The worst wait was 24.8 s, and the last ledger node took 153 s to return. Each relay had 0.4 core, which is half of what [we advise](../docs/operating.md#hardware) |
