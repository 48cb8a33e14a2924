# Timing the climbs' cures, old against new

The cures for [the climbs](climbs.md) were measured one at a time while they were written. This compares them all together with the last release, and looks for what they cost an ordinary day.

## The method

Old is `d6e4ef6e`, the last release. New is `a89d6f1d`, which lacks the fixes for bugs 1785, 1786, 1790 and 1795. They ran alternately, old first, three times each with no warm-up, on an idle 32-core VM (AMD EPYC, family 25, model 1, which is Zen 3) with `GODEBUG=cpu.avx512f=off`. No run was left out or repeated.

Each run played five loads side by side, with real processes. Each load had its own cores and its own network namespace. They shared the memory and the disk. Each build made its own workloads, from the same flags and seeds.

| Load | Cores | What it is |
|---|---|---|
| A black start in small | 3 | `black-start` at half size, with 7 relays of equal stake and 30 members. All lose power at 41 s, and the night falls due at 45 s. Two return at 55 s, three at 61 s and two at 78 s, one of those on an empty disk. From 45 to 145 s each is held to 0.18 core. |
| Censors | 4 | 36 validators of equal stake, and 2,400 rows a second for 60 s. From 6 s on, a fifth of stake drops submissions and calls them replicated. Round trips of 600 ms stand in for 440 relays. |
| A start on a full machine | 2 | One leaf of a table of 2,000 starts on a core that has 16 busy threads. |
| A peak day | 16 | `tidelab workload --scenario peak-day --validators 64 --scale 0.3 --seed 7351` |
| A calm minute | 6 | `tidelab workload --validators 64 --duration 60s --seed 7351` |

The first three are the stand-ins that were written to show the collapses. The cures' authors had them, so they are not new data. The seed of the last two is new.

## Every run

The runs' order was old 1, new 1, old 2, and so on. The VM's host has other tenants, and the first row is how long the VM's cores waited for the host's, in all. **New 3 waited far longer than any other run.** It counts all the same.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 | Medians, old and new |
|---|---|---|---|---|---|---|---|
| Waiting for the host, s | 22.0 | 1.4 | 8.9 | 8.9 | 1.3 | 186.5 | |
| **The black start** | | | | | | | |
| Late rows | 71,539 | 57,198 | 76,690 | 45 | 57 | 18,716 | 71,539 and 57 |
| The backlog, s after the quorum's return | 47.6 | 60.7 | 39.4 | 21.5 | 22.2 | 31.8 | 47.6 and 22.2 |
| The night, likewise | 78.4 | 81.5 | 76.6 | 59.5 | 61.8 | 79.7 | 78.4 and 61.8 |
| Worst ordinary wait, s | 98.7 | 101.5 | 97.6 | 80.5 | 83.2 | 100.7 | 98.7 and 83.2 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| **Censors** | | | | | | | |
| Late rows | 7 | 202 | 2 | 1 | 0 | 0 | 7 and 0 |
| p99, ms | 7,219 | 8,801 | 6,750 | 6,675 | 6,345 | 6,656 | 7,219 and 6,656 |
| Worst wait, ms | 10,770 | 14,474 | 10,785 | 10,079 | 8,867 | 9,589 | 10,785 and 9,589 |
| Cores for a validator | 0.040 | 0.036 | 0.037 | 0.040 | 0.039 | 0.048 | 0.037 and 0.040 |
| **The start,** s | 22.1 | 10.6 | 14.2 | 1.7 | 1.6 | 1.7 | 14.2 and 1.7 |
| **The peak day** | | | | | | | |
| p50, ms | 1,722 | 1,683 | 1,677 | 1,668 | 1,681 | 1,786 | 1,683 and 1,681 |
| p99, ms | 2,866 | 2,801 | 2,758 | 2,722 | 2,799 | 3,018 | 2,801 and 2,799 |
| Worst wait, ms | 3,348 | 3,998 | 3,386 | 2,944 | 3,288 | 3,856 | 3,386 and 3,288 |
| Cores for a validator | 0.0771 | 0.0689 | 0.0685 | 0.0669 | 0.0677 | 0.0783 | 0.0689 and 0.0677 |
| Sent by a validator, kB a second | 348.4 | 343.1 | 344.4 | 347.8 | 345.6 | 342.9 | 344.4 and 345.6 |
| Memory for a validator, MB | 53.4 | 53.2 | 53.3 | 55.6 | 55.5 | 55.6 | 53.3 and 55.6 |
| Late rows, and violations | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | |
| **The calm minute** | | | | | | | |
| p50, ms | 1,925 | 1,738 | 1,814 | 1,762 | 1,783 | 2,122 | 1,814 and 1,783 |
| p99, ms | 3,227 | 2,766 | 2,882 | 2,804 | 2,868 | 3,455 | 2,882 and 2,868 |
| Worst wait, ms | 4,471 | 3,012 | 3,313 | 3,425 | 3,266 | 4,171 | 3,313 and 3,425 |
| Cores for a validator | 0.0448 | 0.0416 | 0.0434 | 0.0411 | 0.0412 | 0.0482 | 0.0434 and 0.0412 |
| Sent by a validator, kB a second | 133.1 | 134.0 | 134.2 | 134.5 | 134.2 | 132.6 | 134.0 and 134.2 |
| Memory for a validator, MB | 54.5 | 54.3 | 54.5 | 56.7 | 56.7 | 56.6 | 54.5 and 56.7 |
| Late rows, and violations | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | |

## What they show

A gain counts here only if the medians differ by more than the old runs do among themselves.

- **The black start's backlog goes in about half the time,** and every new run has a shorter backlog and fewer late rows than every old one. The night ends 17 s sooner at the median, but in new 3 it took as long as before.
- **The black start is not cured.** Every new run has late rows, and some ordinary row still waits over 80 s. There is little slack, too: the run that waited most for its host has 18,716 late rows.
- **A start on a full machine takes 1.7 s,** where it took 11 to 22.
- **Against censors the gain is likely, but doesn't count.** Every new run is better than every old one in late rows, p99 and worst wait, but the old runs differ by more than the gain. One new run still has a late row.
- **With spare cores, the one clear cost is about 2 MB of memory for a validator,** or 4%. Waits, cores and bytes are the same within the noise. New 3 has the worst p50, p99 and cores of all six runs, on both loads. Against censors, a validator may take a few percent more of a core.

## What they don't show

- Anything at full size. No load has hundreds of relays, full machines that send many packets, a liar to shed or a change of the table. So they say nothing of the crowded day or the upgrade day.
- What each change gains by itself. The entries beside this one have that, where it was measured.
- That the host's delay is why new 3 was worse. It fits, since all three loads whose cores were counted took their most in that run, but no old run met such a delay.
- Which rows are still late in the black start, or why. Only these figures were kept, and they don't include the audit of the censors' runs.
- A cost of a few percent in waits or cores. Three runs of one seed can't tell that from noise.
