# The last check's timings on one machine

**The question.** Is the final code quicker than the first version and the last release, and which of the manual's figures for one machine still hold?

**The setting.** Each set of runs had a fresh VM with 32 cores of an AMD EPYC (Zen 3: family 25, model 1), which has no AVX-512. We set `GODEBUG=cpu.avx512f=off` too.
Builds ran in turn, each with its own bench and the default round trips. All seeds were new, and every run is here. No run had a violation, a crash or a row without an answer.
*Held back* is how long the VM's cores waited for their host, in all.

The final code is `4a8d3308` in the first section, and `1a8dbc9e` or `f79cb015` after it. Those two have the same product, and add only the client's fix of bug 1330.

## Three versions on 200 validators

`e26da0c` made the one workload that all of them played:

    tidewater workload --out load --validators 200 --rate 3000 --duration 50s --accounts 1000000 \
        --scenario outage --share 0.3 --means pause --fault-at 12s --fault-for 20s --seed 810841

A p99 is of the rows from 10 s before a fault until 30 s after it. No row was late.

| | p99 at the pause, s | At the return | Worst wait | Mean cores of a validator | Of a relay | Of a leaf |
|---|---|---|---|---|---|---|
| `e26da0c` | 4.67, 4.73, 5.79 | 4.63, 4.67, 7.17 | 4.89, 5.11, 8.04 | 0.055, 0.047, 0.064 | 0.29, 0.27, 0.33 | 0.038, 0.032, 0.045 |
| `76608ced` | 2.83, 2.75, 3.68 | 2.73, 2.67, 3.75 | 3.39, 3.00, 4.56 | 0.041, 0.038, 0.052 | 0.24, 0.22, 0.29 | 0.014, 0.013, 0.020 |
| Final | 2.72, 2.81, 2.97 | 2.63, 2.83, 3.00 | 3.15, 3.75, 3.40 | 0.025, 0.024, 0.028 | 0.15, 0.14, 0.16 | 0.008, 0.008, 0.010 |
| Final, `--block-interval 250ms` | 1.92, 1.68, 2.76 | 1.22, 1.15, 2.90 | 2.92, 2.22, 4.42 | 0.059, 0.058, 0.044 | 0.30, 0.29, 0.24 | 0.026, 0.026, 0.017 |

The third round was held back for 1,873 s, and the first two for under 20 s each. `e26da0c` has 13 relays, and the others 24.

**With 2 s blocks, the final code waits no less than `76608ced` here.** It takes 39% less processor time. Its p99 is 40% below that of `e26da0c`. Short blocks take off another third, for 2.4 times the cores, and gained next to nothing while the host was busy.

## The night on 64 validators

`tidelab workload --validators 64 --scenario night --seed 810902` gives the same files in both builds. The old report has no figure for the night, so its ending is the worst wait of a scheduled row. In the final code those two differ by under 0.1 s.

| | Last ending, s | Worst immediate wait | Late rows | Cores of a relay | Held back, s |
|---|---|---|---|---|---|
| `76608ced` | 27.1, 16.4, 18.6 | 25.5, 15.3, 17.1 | 4,235, 1,214, 1,560 | 0.51, 0.40, 0.40 | 160, 6, 3 |
| Final | 9.2, **12.6**, 9.0 | 5.0, 8.0, 4.9 | 0, 0, 0 | 0.25, 0.25, 0.26 | 72, 4, 51 |
| Final, `repo-night` with seed 810935, one run | 10.6 | 4.8 | 0 | 0.32 | 18 |

The night must end in 12 s, and the aim is 8. **One run of three missed the 12 s,** and its host was the quietest. We kept no records of that run, and don't know the cause. We didn't play two million trades again.

## Short blocks on 64 validators

    tidelab workload --out load --validators 64 --rate 3000 --duration 60s --scenario outage --fault-at 10s --fault-for 30s --seed 810928
    tidelab bench --workload load --out out --block-interval 250ms

| Run | p99 at the kill, s | At the return | Of all rows | Of the first 20 s | Worst wait | Held back, with the replay below |
|---|---|---|---|---|---|---|
| 1 | 4.05 | 3.21 | 3.87 | 4.37 | 5.63 | 815 s |
| 2 | 1.40 | 1.33 | 1.38 | 1.51 | 1.89 | 22 s |
| 3 | 1.14 | 1.40 | 1.25 | 1.07 | 1.78 | 1 s |

No row was late. **The median is 1.40 s, where [an earlier build](short-blocks.md#on-one-machine) had 1.07.** That and CometBFT's 4.95 s were of other runs, of 20 s. We didn't play the two builds in turn, so we can't say whether the code has slowed. In the first run the host took 12 of the cores.

## A ledger node's replay, and netting

`BenchmarkRecordedInLanes` ran on eight cores after each of those runs, on one recording of [the usual workload](serial-lane.md), with seed 810929.
It gave 255, 387 and 385 thousand instructions a second, against a target of 400. It used two cores, and the Ledger lane was busy for 98% of the time, so that lane is still the bottleneck.

`BenchmarkFairness` gave every figure in [the manual's table](../docs/performance.md#netting) again. We didn't repeat the 16 seeds of the day of 2,000.
