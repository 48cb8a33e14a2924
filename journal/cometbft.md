# Making CometBFT a fair rival

A comparison is worth nothing if the rival is left on its defaults, so `benchmarks/cometbft` was tuned first.
These are single short runs while building it: 16 validators, 3,000 transfers/s, 2 s blocks, on a 32-core
machine that was busy with other work. "Killed" is 29.9% of stake, gone for 30 s of a 60 s run.
Waits run to the proof of the outcome.

| Setting | Healthy p99 | Killed p99 / worst | Cores each |
|---|---|---|---|
| No delay between regions, all 32 threads each | 4.14 s | 4.98 / 5.17 s | 0.24 to 0.28 |
| No delay, 4 threads each | | 4.93 / 5.12 s | 0.22 |
| Round trips of 80 to 160 ms, 700 ms for a proposal | 4.34 s | 5.40 / 5.70 s | 0.22 |
| The same with 1 s for a proposal | | 5.67 / 10.11 s | 0.22 |
| 700 ms, and the desk resubmits every second (kept) | 4.34 s | 5.36 / 5.62 s | 0.22 to 0.23 |

- The worst wait of 10.11 s was most likely our desk's fault: it waited 6 s before resubmitting, so a bundle
  that died with both of its validators came back late. It now resends the same bytes every second.
- 700 ms failed no round in the healthy runs. Shorter was not tried.
- In a profile of one validator, checking desks' signatures took 55% of the samples. Every CometBFT
  validator must check every one, so tuning can't remove that.
- With 64 validators and 30% killed for good (25 s run), p99 was 7.41 s to proof and 5.35 s to commit, at
  0.22 core each. Each absent proposer costs a round every time its turn comes.

## Before the closing block

These runs are from when leaves kept ledgers, and a receipt waited for the next block of transfers.

3,000 transfers/s, 100,000 accounts and 5,000 bonds, at `50cec4c`. The largest validators, with 30% of stake, are killed
for good 10 s into a 45 s load. [How CometBFT was set up](../benchmarks/cometbft/README.md).

    make build cometbft
    bin/tidelab workload --out load --validators 64 --duration 45s --fault-at 10s --scenario absence   # or healthy
    scripts/measure tidewater load bin/tidelab bench
    scripts/measure cometbft load bin/cometbench

At 16 validators each system had 8 cores. Above that CometBFT had all 32, and Tidewater 16. At 128 there is one run of each, of 30 s
with the kill at 5 s, and CometBFT had `--propose-timeout 1500ms`, the only value tried there. Every row was answered.

| Validators | Tidewater: p99 to receipt | CometBFT: p99 to proof | CometBFT: p99 to commit | Worst to receipt | Worst to proof |
|---|---|---|---|---|---|
| 16, healthy | 4.34, 4.33, 4.33 | 4.48, 4.41, 4.45 | 2.48, 2.43, 2.46 | 4.45 | 4.62 |
| 16, 30% killed | 4.40, 4.39, 4.40 | 5.55, 5.47, 5.58 | 3.60, 3.55, 3.63 | 5.25 | 5.89 |
| 64, healthy | 4.40, 4.40, 4.43 | 4.95, 4.74, 5.50 | 2.97, 2.80, 3.65 | 4.66 | 5.98 |
| 64, 30% killed | 4.46, 4.47, 4.48 | 7.66, 7.60, 8.46 | 5.40, 5.43, 5.80 | 5.79 | 8.92 |
| 128, healthy | 4.44 | 7.31 | 5.40 | 4.62 | 7.62 |
| 128, 30% killed | 4.69 | 9.22 | 6.69 | 5.07 | 9.55 |

| Each validator | Mean cores: Tidewater | CometBFT | Median MB: Tidewater | CometBFT | Mean MB/s sent: Tidewater | CometBFT |
|---|---|---|---|---|---|---|
| 16, healthy | 0.15 to 0.16 | 0.20 to 0.22 | 72 to 73 | 140 to 144 | 0.5 | 3.8 |
| 16, 30% killed | 0.17 to 0.18 | 0.19 to 0.22 | 64 to 65 | 131 to 135 | 0.5 | 2.8 |
| 64, healthy | 0.07 | 0.23 to 0.24 | 57 to 58 | 139 to 144 | 0.5 | 4.2 |
| 64, 30% killed | 0.07 | 0.24 to 0.25 | 58 | 135 to 142 | 0.5 | 3.7 |
| 128, healthy | 0.05 | 0.21 | 54 | 127 | 0.5 | 4.2 |
| 128, 30% killed | 0.05 | 0.20 | 54 | 125 | 0.5 | 3.9 |

**Where CometBFT wins.** A desk that trusts its own node needs only the commit, and gets it sooner than Tidewater's
receipt: by 1.9 s at p99 with 16 healthy validators, 0.8 s with 30% of them killed, and 0.8 to 1.6 s with 64 healthy ones. At the
median it is sooner in every run. With 16 healthy validators its proof is within 0.15 s of Tidewater's. And Tidewater's low mean
hides its relays: the busiest took 0.27 to 0.36 core, more than CometBFT's mean.

**Where Tidewater wins.** Losing 30% of stake adds 0.05 to 0.3 s to its p99, and 1 to 3 s to CometBFT's, which pays a round for each
absent proposer. Its mean CPU falls as validators are added, since only relays check desks' signatures.

**What this doesn't show.** At 128 CometBFT's validators took 27 of the 32 cores, so its waits there are partly this machine's. 200 would
need over 40 and was not run; that is no limit of CometBFT's. Its third healthy run at 64 failed one round, which a longer
timeout might have spared it, and in its third run with 30% killed the host took a quarter of the CPU time. Its memory
is mostly our application's.

## Again, with the closing block

At `50cec4c` CometBFT's commit came up to 1.6 s before our receipt with 64 healthy validators. At `e262417` the receipt is first at p99 in all
[six pairs of runs](performance/one-machine.md#against-cometbft): 2.4 to 2.6 s, healthy or with 30% killed, against 2.7 to 5.7 s healthy and 5.1 to 10.2 s with 30% killed.

We kept CometBFT's settings, and they served it worse this time. With 64 validators it failed 11, 3 and 7 rounds, and its healthy p99 to commit was 5.14, 2.72 and 3.87 s,
where it had been 2.80 to 3.65 s. We did not find out why, or try a longer timeout. So the comparison to quote is with its best run, which we lead by 0.2 s when healthy and
2.6 s across the drop. To save time, one load served for both cases, which leaves only 14 s of healthy rows.
