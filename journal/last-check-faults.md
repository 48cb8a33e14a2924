# The last check: `make faults`

**No run had a wrong outcome, a loss or a crash.** One failure was the system's, and is mended: [bug 1330](bugs/bug-1330-an-observer-overfilled-express-lanes.md). The others came when the machine was short of cores or its disk stalled. All 71 trials were played, and each passed in its last run. But only 57 were played on the final code, which is D and E, and three runs of that failed. This check was model-run.

## Method

Every trial had its own size, limits and timing: 100 validators, of which 24 are relays, and 3,000 rows a second. The machine was a 2.8 GHz Xeon of 32 virtual cores, with AVX-512 off. Other work kept the rest of its cores full, and shared its disk. We sampled our cores and the disk each second.

| Build | Commit | Cores | Networks at once |
|---|---|---|---|
| A | `e4417e40` | 10 | 1 |
| B | `82b05503` | 10 | 1 |
| C | `4a8d3308` | 16 | 2 |
| D | `1a8dbc9e`, with the fix | 16 | 2, but `flood-smallest` alone |
| E | `f79cb015`, the same product code as D | 16 | 2, but `power-cut` and the last `dark` nearly or quite alone |

A network takes 5 to 6 cores, and `flood-smallest` 10. For seven minutes, by mistake, a stray network ran on ten of the 16 cores. It played the last run of B and three of C, and overlapped C's first five others. The runs and tests for bug 1330 overlapped the rest of C.

## Every run

A run is given by its build, then its p99 and its worst wait in seconds. Those include any stall, and the time to resume is in brackets. **Bold** runs failed. A prime means the workload's seed 8101, in place of 1. Once a failure had been traced, its trial was played again with the same seed, to test that cause.

| Trial | Runs |
|---|---|
| `healthy` | A 2.68, 3.24; C′ 3.87, 5.62 |
| `kill-largest` | C′ 4.23, 5.95 |
| `pause-largest` | **C′ 15.12, 16.25**; E′ 2.94, 4.15 |
| `kill-smallest` | A 2.80, 3.50; E′ 2.77, 3.23 |
| `pause-smallest` | A 3.93, 5.19; E′ 3.64, 4.71 |
| `kill-region` | C′ 3.52, 4.76 |
| `pause-region` | A 3.02, 3.72 |
| `kill-roles` | A 5.77, 8.89; E′ 2.83, 3.20 |
| `pause-roles` | A 3.21, 4.10 |
| `cut-region` | **C 6.03, 11.24**; C′ 2.67, 4.65; E 4.59, 6.78 |
| `second-wave` | D′ 3.23, 3.95 |
| `under-third` | B 4.89, 5.66 |
| `third-killed` | B 21.02, 22.41 (3.29) |
| `third-paused` | D′ 17.96, 18.83 (1.16) |
| `split` | B 19.59, 20.77 (1.78) |
| `stampede` | D′ 3.14, 3.75 |
| `stampede-checkpoint` | B 3.85, 5.29 |
| `stampede-pruned` | **C′ 37.51, 47.90**; E′ 3.38, 5.14 |
| `handover` | A 3.69, 5.76; E′ 3.13, 3.91 |
| `dark` | A 58.59, 61.82 (5.62); **E′ 63.05, 67.28 (7.29)**; E′ 52.13, 54.84 (4.53) |
| `mass-return` | A 5.60, 9.79; E′ 3.75, 5.83 |
| `rolling-upgrade` | **A 12.51, 14.03**; **C 43.30, ∞**; E 4.57, 6.42 |
| `bad-upgrade` | A 3.50, 4.33 |
| `long-stall` | A 50.75, 52.29 (3.27); D′ 48.63, 49.59 (3.06) |
| `power-cut` | A 14.20, 16.32 (4.80); **D′ 14.88, 17.38 (5.28)**; **E′ 30.36, 32.91 (9.80)**; E′ 11.96, 13.15 (3.69) |
| `equivocate` | A 5.25, 6.49; E′ 4.52, 5.09 |
| `censor` | B 4.55, 6.32; E′ 4.35, 5.82 |
| `silent` | D′ 3.66, 4.31 |
| `flood` | B 3.74, 5.30; D′ 5.19, 6.65 |
| `flood-smallest` | **A 20.14, 28.19**; **A 17.80, 27.29**; **A 7.65, 11.05**; **C 25.57, 37.02**; D 3.96, 5.68 |
| `drop-votes` | D′ 3.11, 3.80 |
| `false-roll` | **C 9.75, 12.21**; C′ 2.67, 3.04; E 3.13, 3.60 |
| `stuff` | B 4.04, 5.95 |
| `swamp` | B 2.88, 3.13; D′ 3.06, 3.49 |
| `forge` | B 3.31, 6.18 |
| `forge-40` | B ∞, ∞; E′ ∞, ∞ |
| `observed-outage` | **B 4.56, 14.05**; D 2.91, 3.95 |
| `clocks` | **C 40.28, 46.67**; D′ 2.89, 4.00; E 3.27, 4.86 |
| `clocks-all` | B 5.51, 6.46 |
| `clocks-at-start` | D′ 3.33, 4.06 |
| `clocks-at-start-all` | B 11.89, 14.70 |

| Seed of `random` | Run | Seed | Run | Seed | Run |
|---|---|---|---|---|---|
| 8101 | D 3.60, 4.39 | 8111 | D 3.04, 3.44 | 8121 | D 16.57, 17.48 (3.81) |
| 8102 | D 23.39, 25.78 (5.28) | 8112 | D 3.08, 4.11 | 8122 | D 12.82, 13.53 (3.57) |
| 8103 | D 2.90, 3.86 | 8113 | D 15.29, 16.60 (0.66) | 8123 | D 2.74, 3.94 |
| 8104 | D 19.37, 20.38 (3.63) | 8114 | D 3.04, 3.51 | 8124 | D 2.94, 3.64 |
| 8105 | D 2.79, 3.24 | 8115 | D 3.39, 4.08 | 8125 | D 4.72, 7.92 |
| 8106 | D 2.75, 3.54 | 8116 | D 15.62, 17.10 (4.20) | 8126 | D 3.78, 5.52 |
| 8107 | D 3.31, 4.76 | 8117 | D 16.81, 17.64 (1.46) | 8127 | D 15.47, 16.29 (3.20) |
| 8108 | D 19.30, 20.03 (3.76) | 8118 | D 3.55, 5.87 | 8128 | D 3.11, 4.36 |
| 8109 | D 2.89, 5.88 | 8119 | D 11.80, 12.96 (3.15) | 8129 | D 4.21, 5.63 |
| 8110 | D 15.80, 17.58 (4.19) | 8120 | D 3.45, 4.37 | 8130 | D 3.25, 4.01 |

## The failures

| Run | What failed | Cause |
|---|---|---|
| `observed-outage`, B | 59 late rows | **The system:** [bug 1330](bugs/bug-1330-an-observer-overfilled-express-lanes.md). The cores were 47% busy, and no fault had begun |
| `flood-smallest`, A three times and C | 53,346, 38,060, 2 and 78,037 late rows | Too few cores. They were 90 to 99% busy, with the 91 attackers taking about two-thirds of the network's share. In the first run, work of low priority took a quarter of them. In the second the host stole 12%. The third was played to take profiles. In C the stray network ran beside it. Alone on 16 cores it took 9.7, and passed |
| `rolling-upgrade`, A | 24,426 late rows | The disk. From 49 to 117 s it made 70 to 160 flushes a second, where it had made 1,100, as other work deleted gigabytes. Every step was slow from 51 to 118 s, even in empty blocks, and at no other time |
| `rolling-upgrade`, C | 47,967 late rows, 1,892 not answered as the run ended, and the version not yet in force | The host stole 22 to 45% of cores that were 97% busy, and flushes fell to 60 to 90 a second. The bench itself sent up to 15 s late |
| `stampede-pruned` and `clocks`, C | 217,312 and 114,417 late rows | The same minutes: the host stole up to 50%. `clocks` was the stray network, on cores that were 99% busy from its start |
| `pause-largest`, C | 18,802 late rows | The disk. From 19 to 33 s the cores were a third busy, and waited for it for up to 64% of the time. Another program measured an fsync at 0.7 to 2.6 s then. We had just deleted a run's data ourselves |
| `false-roll` and `cut-region`, C with seed 1 | 1,522 and 30 late rows | These were the stray network, on ten cores that two others also used. Those were 97 to 99% busy when the late rows were sent, and the bench sent up to 6.5 and 2.9 s late |
| `power-cut`, D | It resumed after 5.28 s, where 5 are allowed. No row was late | Too few cores. They were 93 to 99% busy, with a second network beside it. The first block was sealed after 4.25 s, and the bench stood still for up to 1.6 s |
| `power-cut`, E | It resumed after 9.80 s, and 45,604 rows were late | The host stole 21 to 47% of the cores throughout, and the bench sent up to 22 s late |
| `dark`, E | 80,440 late rows | The host stole 25 to 28% as the validators returned, to cores that were 96% busy and had a second network. The bench sent up to 11 s late |

**A power cut has the least margin.** Validators vote again about 3 s after they start, which leaves 2 s for a block and its receipt. Meanwhile 24 ledgers open, and 180 clients connect again, on the same cores.

So a machine with no core to spare still makes transfers late, which is [bug 77](bugs/bug-77-collapse-on-crowded-machines.md). One disk under all validators is a fault of this rig, and of no real network.

**The rehearsal's seven.** Six of [the trials that were late on six cores](rehearsal-of-the-last-check.md) passed on ten at the first try. The seventh is `flood-smallest`. In it an honest relay's validator takes 0.12 core in place of 0.03. A third of that goes on checking votes, and a sixth on the handshakes of banned peers.
