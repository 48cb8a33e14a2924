# The check of the promises after the fixes

**The result.** No run lost a confirmed transfer. Several broke a promise of time, and the check is not complete: it needs about 90 idle minutes on 32 cores.

It ran on `7053c9a2` for 35 minutes, with its jobs side by side and beside other work. Half of the cores stopped early, as the disk filled. The fixes of bugs 719, 724, 729 and 730 came later.

| Job | Passed | Failed | Of | The failures |
|---|---|---|---|---|
| Workloads on 250 validators, 16 cores | 3 | 2 | 5 | `tail-stampede` had 37,743 of 865,934 rows late, the first before any fault |
| `make promises`, new seeds, 4 cores | 7 | 4 | 14 | `long-stall` shows bug 691. `bucket` waited up to 31 s, `collateral` 11.5 s, and `standbys` 25 s |
| The cases that first showed bugs | 69 | 2 | 186 | Those of bugs 413, 508. In that of 508, 11 of 1,224 transfers expired on two crowded cores. Three more runs didn't show it |
| Groups of 25 new seeds of the simulator | 212 | 2 | 800 | Bugs 733 and 734 |
| Fuzz targets | 8 | 0 | 65 | |
| `make faults`, 16 cores | 3 | 0 | 71 | |
| `make demo` in a fresh clone | 1 | 0 | 1 | |

We suspect too few cores for the late rows, but have not shown that. `bucket` and `collateral` passed on eight cores at `a91b0975`, with other seeds. In `standbys`, with seed 7961366, the chain paused for 14.6 s as four active standbys froze, though its relays were not short of cores. With seed 1 it passed twice.

An hour earlier, 20 trials of `make faults` ran on eight cores of a busy machine, and 16 passed. `dark`, `observed-outage` and `power-cut` were late, and passed on more cores. `rolling-upgrade` expected an outdated version.

The ledger's property test passed 20,000 days on the final rules. [mutants](mutants.md) has that run.
