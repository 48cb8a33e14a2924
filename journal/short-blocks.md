# Short blocks: three rounds, deputies, and a calmer pace

**The problem.** On the roomy deployment, with 500 ms blocks, the peak day of `2adf9fcb` had a p99 of 3.6 s, which is no better than with 2 s blocks. The median machine was a third busy.

## The steps of a wait

Milliseconds, with 30% away, from the real runs. A trip between regions takes up to 80.

| Step | Floor | `2adf9fcb` | `995ff199` |
|---|---|---|---|
| The gap, outside a peak and in one | one pair | 1,000 to 1,700; 1,500 to 2,000 | 400 to 750; 600 to 1,300 |
| From the desk to the proposer, for the oldest rows | 160 | 200 to 650 | 200 to 400 |
| An absent proposer, at three heights in ten | 0 | 120 to 180 | 0 |
| The candidate, Validate and Check | 160 | 190 to 235 | 210 to 240 |
| Ratify | 80 | 180 to 250 | none |
| Ratify the closing block | 80 | 200 to 290 | 210 to 300, with the wait for Execute |
| Seal | 80 | 170 to 220 | 180 to 210 |
| Storing, and the desk's read | 5 | 80 to 120 | 75 to 110 |

A round with all present takes 110, since the relays are a quorum. In an outage it needs 95% of what is left, and so the slowest machines.

## A round fewer

| Way | |
|---|---|
| The study's chained vote: seal the parent while ratifying the closing block | The receipt would come one round after the results are known. With two builds the results are a value to agree on, and against a faulty third that takes two rounds. To bar a retry instead would turn a split into a stall. It also changes every verifier |
| Ratify the candidate beside Validate | A certificate would no longer show its block valid, and no vote is saved |
| **Ratify the closing block early, as a vote for both** | Chosen. The closing block is still ratified and then sealed, so the guard and the receipt are unchanged |

It needs the results sooner, so relays sign Execute for a candidate. It gains a whole round while a block executes within its validation, and nothing once that takes over two rounds. So it is only for networks whose gap can vary.

What it cost, apart from code:

- **A validator may go back** from a closing block to a rival of its parent. The rule for returning rested on that never happening. Early votes are therefore only for iteration 0, which keeps `h+2` for a nonce in iteration 0. Any other nonce needs `h+4`.
- **Two validated blocks of iteration 0** can split early votes, and a closing height has no timeout. The retry that two builds need ends that too, after the 3.9 s of a stall. No attack in the simulator plays it.
- **A block has no certificate of its own.** The alarm that goes by two certificates alone then waits for the closing block itself.

The longest wait's sum is unchanged. A relay holds a block back, and leaves its own vote out, only in the first 0.8 s of a height, where the sum allows the censor 1.76.

**Three mistakes of ours,** which seeds and traces found. Leaves never got a seal, since it was dropped as a repeat of itself. A relay that was only proposed never asked again for readmission, since that waited for an odd tip. And a lead took its leaves for gone, as they had missed a height, so most early votes waited 80 ms for a second bundle.

## Deputies

Several sequential iterations [give an attacker rivals](rounds.md#tickets). Deputies share iteration 0, so they are no worse than a first proposer that equivocates. On real machines no height went to the tickets, where 20 of 115 had.
Deputies that check in together used to propose together, and the split cost 0.7 s, twice in 14 simulated blocks. One now waits 240 ms after its check-in. That came after the real run.

## The pace

Each relay kept its highest reading, with a half-life of 8 s. On real machines, from which the host steals in bursts, that made a gap of 1 s out of a median of 32% busy. The simulator has no such noise, and had not shown it. A need is now a mean, and a relay that is catching up takes no readings.

These are simulated p99s in seconds, of the peak day's first 26 s, on 480 validators with 50 relays, at a tenth of the rate. The costs are `--slowness 1.3 --cost Tunnel=260us --cost Signature=8us --row-weight 7`. Each figure is one seed.

| Each row adds to the last | 60 machines, as roomy | 30 machines, as standard |
|---|---|---|
| 2 s blocks | | 3.75, 3.24, 3.77 |
| Deputies, and the old pace at 45% | 2.34 | 3.65 |
| Aiming at 62% | 2.17 | 3.53 |
| Closing early | 1.92, 1.87 | 6.91, 4.95, 5.20 |
| A mean at 50%, one check for both blocks, and even departures | 2.06, 1.78, 1.89 | 11.3, 3.43, 3.57 |
| Deputies wait, and the first bundle is mended | 1.83, 1.63, 1.74 | 6.94, 4.23, 2.97 |
| [A need that rises slowly](tried/pace-that-rises-slowly.patch) below 68% (dropped) | | two collapses, 4.49, 4.86 |
| 62% where gaps are usually 0.5 s, and 40% from 1 s (dropped) | 2.35, 1.84, 1.84 | 3.40, 2.54, 7.20, 3.56 |
| **57% and 42%** | 1.91, 1.72, 1.78 | 3.81 |

**Crowded machines can collapse at a drop, at any of these settings.** Once rounds take 400 ms, waking, appeals and tickets triple the packets of the slowest anchors, which every quorum needs. One such run had gaps of 2 s from the drop on. The runs with 2 s blocks all have the drop between two pairs, so they may only be luckier. We did not mend that.

Utilisation can't tell a roomy network in a peak from a crowded one before it, and only the second needs the spare time. The usual gap can, so the aim goes by that. The simulator shows no gain from 57% over 50% on roomy machines. We chose it since the real run's slowest rows were in peaks with gaps of 1.2 s, on machines that were under half busy.

**The simulator's costs,** against the real roomy run: a leaf takes 15 ms a block, against 12, and a ledger node 22 µs a row at full weight, against 14 to 20. Hence the weight of 7. Its rounds in an outage take 130 to 200 ms, against 180 to 240. We left the table as it is.

## On real machines

The peak day with chains, one run each, without AVX-512. The second and third had slower Zen 3 machines, and no run of the old build to compare with. The roomy ones lost up to half of their time to the host.

| | p99 around the worst fault | Worst | Chains of two and six | Longest gap |
|---|---|---|---|---|
| Roomy, `2adf9fcb`, 500 ms | 3.58 s | 5.05 s | 5.9, 14.4 s | 2.69 s |
| Roomy, `995ff199`, 400 ms | 2.90 s; 2.2 to 2.65 at the other faults | 3.84 s | 4.6, 11.8 s | 1.52 s |
| Standard, `995ff199`, 400 ms | 6.79 s | 8.91 s | 10.0, 22.6 s | 3.02 s |

After the load, with 30% away, an empty block took a roomy machine 0.15 s, where it had taken 0.29, and a standard one 0.35 s. With all present that would be up to 0.5 s, against a target of 0.35.

## On one machine

An idle EPYC of 32 cores, without AVX-512, with the same round trips. `2adf9fcb` and `a9d4f103` ran in turn, three times each. The second has other work on rows too. Waits are p99s of whole runs of about 20 s at 3,000 rows a second, with 30% killed.

| | `2adf9fcb` | `a9d4f103` |
|---|---|---|
| 40 validators and 18 clients on five cores: 2,000 ms | 3.34, 2.79, 2.70 s | 2.83, 2.90, 2.80 s |
| 1,000 ms | 3.04, 3.13, 2.76 s | 2.48, 2.87, 2.56 s |
| 500 ms | 3.17, 2.70, 2.79 s | 2.80, 2.88, 2.83 s |
| 250 ms | 3.39, 2.87, 2.93 s | 3.48, 3.06, 2.68 s |
| 64 validators on all cores, 250 ms | 1.52, 1.42, 1.49 s | 1.05, 1.08, 1.07 s |
| 100 validators on twelve cores, idle, at 500 ms: the gap | 1.02, 1.03, 0.95 s | 0.51, 0.52, 0.50 s |
| A leaf's block there | 13.7, 12.8, 11.9 ms | 11.0, 10.1, 10.3 ms |
| A relay's validator's | 39, 36, 35 ms | 33, 31, 30 ms |

**CometBFT,** on those 64 validators, took 4.68, 4.95 and 4.95 s to a proof, and 3.76, 2.89 and 2.90 s to a commit. That was with 1 s blocks and 700 ms for a proposal, the best of four settings. The others gave 4.84 (250 and 450 ms), 6.10 (500 and 700) and 6.93 s (500 and 1,000), in one run each.

## The brief's three failures

With 400 ms blocks, on 2,000 validators, one run each.

| | |
|---|---|
| 30% away, on the real roomy machines | The longest gap was 1.52 s |
| Every height in emergency mode, and 30% frozen; simulated | The worst wait was 3.3 s. The busiest validator sent 563 KB a second and took 0.21 core, and a leaf sent 5 packets a second |
| 800 return to three ratified rivals; simulated | The lowest won, and all were on one chain 3.5 s later |

With 500 ms blocks, 70 attacks on 60 validators had a worst wait of 5.95 s, against 5.75 s before. An earlier build had 8.27 s under `flicker`. In eight further seeds of that, the worst were 6.15 s now, and 8.01 s before.

## What is left

- **The block that a drop hits waits 0.5 s for its batches,** since their forwarders have died. It is answered after 1.5 s, and has enough rows to set the p99.
- In a peak the gap still doubles. On the standard deployment rows and returning relays fill the machines whatever the gap is.
- Blocks with nonces take four rounds, and so all do during a return.
- A save still takes two syncs, so a leaf has four in a pair.
