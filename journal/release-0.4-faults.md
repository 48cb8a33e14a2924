# Release 0.4: `make faults` and `make promises`

**No run had a wrong outcome, a loss or a crash.** All 71 trials of `make faults` passed at the first try. **`make promises` failed:** 14 of its 15 cases passed, and `long-stall` shows the open [bug 691](bugs/bug-691-traffic-grew-in-a-stall.md). No new bug was found, and no test was changed. This check was model-run, by one that wrote none of the code.

## Method

Every trial had its own size, limits, timing and seed: 3,000 rows a second on 100 validators, or on 30 in `forge-40`. We called `scripts/faults` for one trial at a time, on ten cores with AVX-512 off. Other work filled the rest of the machine. **All data was in memory,** since the one disk was shared.

We sampled our cores each second. A network alone kept them 33 to 45% busy, and two about 80%. The host stole at most 3% over a run, and 12% in one second. Most other runs of A and B had a case of the promises beside them, and a few had a compiler.

| Build | Commit | Trials |
|---|---|---|
| A | `94f692b5` | 30 |
| B | `3f505c4f` | 29 |
| C | `a6c6d603`, with all fixes to nodes but those of D | 7 |
| D | `de13a186`, with the fixes of bugs 1555, 1968 and 1980 | 5 |

## The trials

A run is given by its build, then its p99 and its worst wait in seconds. Those include any stall, and the time to resume is in brackets. A ² means that a second trial shared the cores. `forge-40` goes beyond the promises, and is judged only by whether anyone was fooled.

| Trial | Run | Trial | Run | Trial | Run |
|---|---|---|---|---|---|
| `bad-upgrade` | D 2.70, 2.99 | `forge-40` | A² ∞, ∞ | `power-cut` | C 12.90, 13.69 (3.83) |
| `censor` | A 4.23, 6.69 | `handover` | C 2.73, 3.05 | `rolling-upgrade` | C 2.90, 4.07 |
| `clocks` | A 3.10, 4.39 | `healthy` | A 2.64, 2.95 | `second-wave` | D 3.16, 3.78 |
| `clocks-all` | A 5.45, 6.07 | `kill-largest` | A² 3.72, 5.33 | `silent` | A² 3.14, 3.69 |
| `clocks-at-start` | A 3.88, 4.98 | `kill-region` | A² 3.67, 4.90 | `split` | A 19.48, 20.61 (2.50) |
| `clocks-at-start-all` | A 12.51, 15.40 | `kill-roles` | A 4.18, 5.53 | `stampede` | D 2.70, 2.91 |
| `cut-region` | A² 6.16, 8.56 | `kill-smallest` | A² 4.39, 5.51 | `stampede-checkpoint` | D 2.69, 3.13 |
| `dark` | C 54.20, 57.52 (4.69) | `long-stall` | C 50.84, 52.30 (3.24) | `stampede-pruned` | C 2.71, 3.02 |
| `drop-votes` | A² 4.75, 5.74 | `mass-return` | D 2.70, 3.10 | `stuff` | A 3.49, 4.92 |
| `equivocate` | A 28.46, 30.08 | `observed-outage` | A 2.96, 5.88 | `swamp` | A 3.19, 3.86 |
| `false-roll` | A² 4.13, 5.56 | `pause-largest` | A 2.82, 3.11 | `third-killed` | C 19.37, 20.96 (3.13) |
| `flood` | A 3.64, 5.05 | `pause-region` | A² 4.15, 4.98 | `third-paused` | A 16.97, 17.89 (0.64) |
| `flood-smallest` | A 5.08, 6.71 | `pause-roles` | A² 3.97, 5.36 | `under-third` | A 8.43, 9.40 |
| `forge` | A 3.38, 5.02 | `pause-smallest` | A² 5.73, 9.52 | | |

| Seed of `random` | Run | Seed of `random` | Run | Seed of `random` | Run |
|---|---|---|---|---|---|
| 1 | A 2.98, 4.06 | 11 | B² 21.54, 24.18 (1.73) | 21 | B² 23.09, 25.32 (2.80) |
| 2 | B 2.91, 4.01 | 12 | B 2.79, 3.19 | 22 | B² 3.22, 4.38 |
| 3 | B 23.19, 25.36 (3.74) | 13 | B² 3.26, 3.74 | 23 | B 23.83, 27.06 (5.69) |
| 4 | B 3.30, 4.75 | 14 | B² 10.68, 12.59 (2.77) | 24 | B 21.26, 23.79 (1.01) |
| 5 | B 16.54, 17.76 (2.98) | 15 | B 18.15, 19.93 (3.51) | 25 | B² 3.22, 4.29 |
| 6 | B 4.28, 6.16 | 16 | B² 3.38, 4.79 | 26 | B² 16.41, 18.15 (1.48) |
| 7 | B² 3.95, 5.38 | 17 | B² 3.82, 4.70 | 27 | B² 21.74, 23.50 (3.07) |
| 8 | B² 21.19, 23.04 (4.72) | 18 | B² 3.12, 4.10 | 28 | B² 3.14, 4.07 |
| 9 | B² 4.39, 9.73 | 19 | B 21.22, 22.79 (3.71) | 29 | B² 3.21, 4.72 |
| 10 | B² 3.69, 4.40 | 20 | B² 4.00, 5.05 | 30 | B 23.63, 25.47 (5.57) |

**`equivocate` now all but stalls until its partition heals.** It waits 30 s, where release 0.3 waits under 6. That breaks no promise: the honest stake is cut into halves of 33.5%, and the liars are the only path between them. We take it for a cost of [shedding](shedding.md#what-it-costs), since the bans begin in the second in which the chain stops. We played no build without that rule. Three more runs traced it, and passed:

| Run | Build | p99, worst | Bans |
|---|---|---|---|
| `equivocate`, to compare | `d6e4ef6e`, release 0.3 | 4.97, 5.65 | 24 |
| `equivocate`, to read its logs | C² | 27.86, 28.98 | 522 |
| The scenario `double-sign` on the largest, which has no partition | C² | 3.72, 4.90 | 348 |

**Narrow passes.**

- `pause-smallest`, `cut-region` and seed 9 waited 8.6 to 9.7 s, with a second trial on their cores. We did not play them alone.
- `under-third` needed an emergency block, and nothing became final for 6 s.
- Seeds 23 and 30 cut all power, and resumed 5.7 and 5.6 s after the restart. They pass because the audit's 5 s count from when a quorum votes again. `power-cut` counts from the restart, and took 3.8 s with the cores to itself.

## The promises

`scripts/promises/test` played all its cases on build C, with seed 1, two at a time on six other cores. Earlier we had played 13 of them beside the trials, with the same seed and flags. The figures are the worst waits under `ten-seconds`, and **bold** runs failed.

| Case | Earlier | C | Case | Earlier | C |
|---|---|---|---|---|---|
| `bucket` | A 1.46 | 0.94 | `night-desks` | B 7.93 | 9.61 |
| `collateral` | A 5.08 | 2.59 | `pruning` | | 0.86 |
| `crowd` | A 4.67 | 4.81 | `quick` | | 2.10 |
| `default` | A 2.58 | 2.12 | `rot` | B 4.49 | 4.60 |
| `frozen` | B 6.15 | 6.62 | `set-cutoffs` | A 1.72 | 2.33 |
| `governance` | A 4.96 | 4.77 | `stampede` | B 4.61 | 4.64 |
| `lasting-debts` | A 1.88 | 1.75 | `standbys` | A 7.21 | 7.14 |
| `long-stall` | **B 2.58** | **2.50** | | | |

**`long-stall` broke `flat-stall`,** and nothing else, in 7 and then 6 of 24 comparisons. It is bug 691, which [release 0.3 showed too](last-check-promises.md#make-promises): one validator's traffic grows as another's falls. On C the 12 survivors together sent 102, 109 and 96 KB/s in the stall's three thirds, while one went from 6 to 27. On B they sent 100, 105 and 107.

That failure ends the script before it asks whether each check was exercised. We asked by hand: all were kept somewhere, but for `flat-stall`. `night-desks` has little margin, and we did not trace its 9.6 s.

## Not run

- Nothing ran on a real disk, so slow syncs were not tested.
- Only 12 trials ran on C or D, and no case of the promises on D.
- The random schedules had the default seeds, 1 to 30, and no new ones.
