# Checking the promises from outside

[The promises](../docs/promises.md) are checked by the audit and by a second checker, on records of what clients sent and got back while validators failed.
This page keeps the results, newest first, with every run that missed.

## Before the table could change

The second checker and the audit judged every run below. **No run gave a wrong answer, and no node's final height fell. The 10 s promise was missed
in three cases: a one-way cut during a burst, a stall's backlog on too few processors, and stake that was needed while still banned.** The first and the last [have been repaired since](#after-the-repairs).
Waits are timed by [the rule](../docs/bench.md#who-is-connected-and-what-is-late),
so a stall's backlog counts from when 70% is connected again.

### On 2,000 validators

These ran in [the usual setting](../docs/performance.md#the-setting) on `f5fc935`, at 3,000 transfers a second with bursts of 12,000. Every row was answered.

| Schedule | Rows | p99, s | Worst, s | Late rows | Slowest first vote after a restart, s |
|---|---|---|---|---|---|
| `baton` | 1,008,000 | 3.56 | 4.05 | 0 | leaf 4.9, relay 6.8 |
| `stalls` | 864,000 | 5.28 | 6.55 | 0 | leaf 4.5, relay 6.6 |
| `crossfire` | 1,062,000 | 3.40 | 6.34 | 0 | leaf 5.4, relay 8.6, or 10.3 with a lost disk |
| `mute` | 684,000 | 18.80 | 21.58 | **65,697** | |

In `mute`, the three cuts that came with a burst gave waits of 17 to 22 s, and the two without one 10 and 15 s.
Fourteen other runs of that size, on various commits, broke no promise. They include `handover`, `dark`, `mass-return`, `long-absence`, `attacks` and
[a schedule of 16 faults](../docs/performance/2000/compound-faults.json) that used to fail.

### On one machine

Three networks at a time ran on 12 cores of a machine that had other work too, and `probe.py` questioned every node.

| Schedule | Commit | Validators, stake | Rate | Seed | p99, s | Worst, s | Late rows |
|---|---|---|---|---|---|---|---|
| `dark` | `fa87b3a` | 40, equal | 1,500 | 5113 | 16.94 | 17.73 | **52,168** |
| `handover` | `fa87b3a` | 40, giant | 1,000 | 5111 | 2.69 | 3.04 | 0 |
| `mute` | `fa87b3a` | 40, equal | 1,000 | 5102 | 5.69 | 8.26 | 0 |
| `mute` | `fa87b3a` | 80, solana | 1,500 | 5106 | 9.20 | 10.13 | **679** |
| `crossfire`, through observers | `fa87b3a` | 40, zipf | 500 | 5115 | 3.13 | 3.43 | 0 |
| `random-10` | `fa87b3a` | 40, giant | 500 | 5151 | 5.22 | 7.22 | 0 |
| `random-9`, through observers | `fa87b3a` | 40, zipf | 500 | 5150 | 2.72 | 2.99 | 0 |
| `stale` | `fa87b3a` | 40, equal | 300 | 5105 | 2.63 | 2.90 | 0 |
| `third` | `fa87b3a` | 40, equal | 500 | 5119 | 2.36 | 2.60 | 0 |
| `dark` | `9d3b90e` | 40, equal | 1,500 | 5113 | 18.96 | 20.94 | **48,030** |
| `equivocate` | `9d3b90e` | 40, zipf | 500 | 5153 | 2.45 | 2.55 | 0 |
| `baton`, through observers | `9d3b90e` | 48, zipf | 500 | 5152 | 3.23 | 4.40 | 0 |
| `random-11` | `9d3b90e` | 40, giant | 500 | 5154 | 12.16 | 15.79 | **2,374** |
| `stale` | `9d3b90e` | 40, equal | 300 | 5105 | 2.71 | 3.42 | 0 |
| `stalls` | `9d3b90e` | 40, equal | 1,000 | 5116 | 3.47 | 4.19 | 0 |
| `under-third` | `9d3b90e` | 40, zipf | 500 | 5121 | 2.42 | 2.61 | 0 |

In one more run, 45% of stake forged transfers. All 12 honest relays halted, as they should.

In `random-11` the chain stopped for 12 s with 71% connected. Validators that had attacked were restarted honest, and were needed 10 s later. The clock
counted them, but their peers' bans last 30 s.

`dark` with equal stakes has 21 relays check the whole backlog at once, so it depends on the processors that they get. On `55ae9fd`, with less
other work on the machine, its worst wait was 6.55 s.

### After the repairs

The same schedules were played again by those who made the repairs. The audit judged all three runs, and the second checker the two large ones.

| Schedule | Validators | Commit | p99, s | Worst, s | Late rows |
|---|---|---|---|---|---|
| `mute`, the same seed | 2,000 | `6bc5cac` | 3.68 | 5.90 | 0 |
| `mute`, another seed | 2,000 | `a65c09f` | 4.11 | 6.36 | 0 |
| `random-11`, the same seed | 40 | `a65c09f` | 3.93 | 4.51 | 0 |

A first repair of `mute` had left 33,100 rows late ([journal](failover.md#relays-that-hear-but-arent-heard)). The backlog on too few processors is not repaired.

### On earlier commits

Of 36 runs on six commits from `e99d16a` to `55ae9fd`, 13 had late rows, with waits of up to 38 s. All 13 ran at load averages between 90 and 485 on 32 cores, so they
show mostly what starvation does. Four were of `mute`. In three of the 13, restarted validators took too long to vote or 10 s passed without a receipt.

One shows a cliff. In `stalls`, starved relays with lost disks got no nonce into a block in the 10.2 s that the chain still moved. The chain then stalled until the
other 30% came back, 43 s later.

The check also found a fault in the report and the audit. They gave a validator with a lost disk another 30 s after a pause, which excused 16 s of rows. That is fixed.
The second checker raised two false alarms, also fixed: it compared a statement with a later height, and its prober once reached another network on a reused port.
