# Measurements on one machine

These ran on one virtual machine with 32 AMD EPYC cores and nothing else on it. Round trips of 80, 120 and 160 ms were added between three
regions, blocks are 2 s apart, and the desk runs on the same cores. Waits are in seconds, and every run is shown. No run gave a wrong answer.
The CSV files beside this page are as `scripts/measure` or `scripts/measure-drop` printed them.

The machine holds 250 validators at 3,000 transfers a second, but [not 2,000](../measurements.md#all-2000-validators-dont-fit).
[The journal](../measurements.md#on-one-machine) also compares Tidewater with its own earlier designs.

## Against CometBFT

Tidewater's verified receipt came before CometBFT's commit at p99 in every run, at 64 and at 128 validators.

3,000 transfers/s, 100,000 accounts and 5,000 bonds, at `e262417`. The two systems ran in turn, each alone on the 32 cores. The largest validators, with 30% of stake,
are killed for good 24 s into a 42 s load. "Healthy" is the first 14 s, and "the drop" is the rest. Every row was answered.
[How CometBFT was set up](../../benchmarks/cometbft/README.md); [raw figures](one-machine-cometbft-drop.csv).

    make build cometbft
    bin/tidelab workload --out load --validators 64 --duration 42s --fault-at 24s --scenario absence
    bin/tidelab bench --workload load --out tidewater && scripts/measure-drop 64 tidewater
    bin/cometbench --workload load --out cometbft && scripts/measure-drop 64 cometbft    # at 128: --propose-timeout 1500ms

| Validators | Tidewater: p99 to receipt | CometBFT: p99 to commit | CometBFT: p99 to proof | Worst to receipt | Worst to commit | Worst to proof |
|---|---|---|---|---|---|---|
| 64, healthy | **2.49, 2.49, 2.54** | 5.14, 2.72, 3.87 | 5.79, 4.71, 5.70 | 2.67 | 5.36 | 5.92 |
| 64, the drop | **2.49, 2.50, 2.49** | 7.06, 5.14, 7.48 | 9.00, 7.30, 9.56 | 2.56 | 7.81 | 9.87 |
| 128, healthy | **2.48, 2.41, 2.41** | 5.66, 3.99, 3.44 | 8.06, 5.91, 5.45 | 2.59 | 5.82 | 8.32 |
| 128, the drop | **2.61, 2.59, 2.61** | 10.23, 9.12, 8.77 | 14.37, 13.41, 13.74 | 2.77 | 10.63 | 14.76 |

| Each validator | Mean cores: Tidewater | CometBFT | Median MB: Tidewater | CometBFT | Mean MB/s sent: Tidewater | CometBFT |
|---|---|---|---|---|---|---|
| 64 | 0.045 to 0.046 | 0.23 to 0.25 | 28 | 133 to 137 | 0.05 to 0.06 | 4.0 to 4.7 |
| 128 | 0.039 to 0.040 | 0.21 | 28 | 135 to 141 | 0.05 to 0.06 | 4.1 |

**Go by CometBFT's best runs.** Its waits vary widely, and most are longer than in [an earlier comparison](../cometbft.md#before-the-closing-block). At 64 it failed 11, 3 and 7 rounds, so its 700 ms for
a proposal was probably too tight in two runs. At 128 it took 27 of the 32 cores. Its best p99 to commit in either comparison is 2.72 s healthy and 5.14 s in a drop at 64,
and 3.44 and 6.69 s at 128. So with 64 healthy validators Tidewater leads by only 0.2 s, over a stretch of seven blocks. Networks of fewer than 64 are only in the earlier comparison.

Tidewater's mean cost is low because most validators are leaves. A relay took 0.23 to 0.26 core, about as much as a CometBFT validator, and 71 to 73 MB.

## The highest rate

This was last measured at `d84191e`, when leaves still kept ledgers and a receipt waited for the next block of transfers, so the waits are longer than today's.
There are 16 validators, a million accounts and 50,000 bonds. About 2.5% of rows are refused or are retries, and so don't count as settled. [Raw figures](one-machine-rate.csv).

    bin/tidelab workload --out load --validators 16 --rate 50000 --duration 60s --accounts 1000000 --bonds 50000
    scripts/measure 50000-for-60s load bin/tidelab bench

| Offered a second, for a minute | Settled a second | p99 | Worst, in each of three runs | Unanswered |
|---|---|---|---|---|
| 50,000 | 48,774 | 4.49 | 4.76, 4.80, 4.66 | 0 |

The wait stayed level for the minute, with 1.7 to 1.8 cores and about 660 MB at a relay. There is little to spare: no higher rate has kept it level, and no run was longer.
[The journal](../throughput.md) has the other rates and the bottlenecks.
