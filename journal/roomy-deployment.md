# The roomy deployment, and the four disasters

## The question

Short blocks fall back towards 2 s on the standard deployment, and the four disasters have only been played on 100 validators. One machine can't hold 2,000 validators with a ledger node on each pair of cores, and the simulator's costs are only estimates. So: with 250 machines, does a receipt come in 2 s through a drop of 30%, and which step takes the time? And what breaks when 600 validators are removed, given new keys or restarted at once?

## The runs

All had 2,000 validators on two-core EPYC VMs, with AVX-512 off or absent, and each is one run. The peak days had 20 chains a second. [The reports](full-size) have the same names.

| Report | Build, interval | Machines | p99 around the worst fault | Worst wait | Chains of 2 and 6, p99 |
|---|---|---|---|---|---|
| `peak-day-32` | `2adf9fcb`, 500 ms | Roomy, first set | 3.58 s | 5.05 s | 5.9 and 14.4 s |
| `overlap` | The same | The same | 3.24 s | 5.26 s | 5.4 and 13.2 s |
| `peak-day-34` | `fff643e0` before a rebase, 400 ms | Roomy less five, Zen 3. The median had 0.78 core stolen | 2.90 s | 3.84 s | 4.6 and 11.8 s |
| `peak-day-33` | The same | Standard less one, Zen 3 | 6.79 s | 8.91 s | 10.0 and 22.6 s |

None had a late row or a wrong outcome. The audits of `overlap` and `peak-day-33` break `votes-again`, since nine hosts' records were not fetched from the first, and one host never started in the second.

**The first set showed that the pace was too timid.** The median machine used a quarter of its cores, and there were only 231 heights. With [early closing, deputies and an averaged pace](short-blocks.md) there were 581, on slower machines.

## Runs that the rig spoilt

One of the first set's three desk machines lost up to six of its eight cores to its host. The other two still tell something.

- **`breach`.** That machine's clients first reached the last run's nodes, which had the same keys, and never got an answer (bug 1116). While 20% lied, the other desks waited up to 9.6 s, and up to 13.7 s as the last quarter was upgraded. The new version was never requested, since the operators' client had met the same bug. The audit also has 39 rows that were refused where the workload expected otherwise. Those that we read were for too many open instructions, or followed from that: a third of the members never sent their sides.
- **`black-start`.** Votes resumed after 5.9 s, and receipts after 15 s. The backlog was gone after about 40 s (the target is 20), and the night after about 62 s (60). The last relay caught up after 82 s. Hosts were a third busy.
- **`lost-region`** has no report. The new table was in force 22 s after the request, and the two machines' worst wait was 4.3 s.
- Three more runs began after their start time, and show nothing. Copying the program to five sick machines held up the command for all.

So give each run a seed of its own, copy the programs before choosing a start time, and read each desk machine's stolen time after the first run. These mistakes cost about half of the 500 core-hours used.

## The standard deployment, after the changes

The question was whether the changes for short blocks, overloads and returns had cost the 2 s days anything, and whether the breach keeps 10 s. No roomy cluster could be had. These ran in this order on one set of Zen 3 machines, with workload seed 9103 and 2 s blocks. The new build is `46a5fa34`, which lacks only the fixes of bugs 1270 and 1271.

| Report | Build | p99 around the worst fault | Worst wait | Late rows | The last relay is back |
|---|---|---|---|---|---|
| `peak-day-35` | New | 5.44 s | 14.0 s | 1 (bug 1285) | 15 s |
| `night-8` | New | 6.39 s | 9.16 s; the night took 21.6 s | 0 | 24 s |
| `grey-day-9` | New | 6.82 s | 7.42 s | 0 | 21 s |
| `peak-day-36` | `2adf9fcb` | 6.97 s | 9.02 s | 0 | 30 s |
| `peak-day-37` | New | 4.45 s | 6.01 s | 0 | 28 s |

No outcome was wrong. In `peak-day-35` the busiest member's machine had 1.8 cores stolen.

**These miss targets that `51b39c4d` met, and we first suspected a regression.** But `2adf9fcb`, which is nearly that build, takes 6.97 s here against 3.58 s there. So those machines were quicker, and our margin was none. The new build's ledger nodes take 0.24 core against 0.30, which is 16 µs a row. We played no such control for the night or the grey day.

**The breach has late rows.** While 20% lied, all three desk machines logged waits of 11.8 to 12.4 s (bug 1063). After that none logged over 9 s, and every row was answered. The keys were still changing after 320 s (bug 1260), so we stopped the run, and `tidelab report` did not finish in the 230 s that we gave it: the audit searched all rows once for each period of its timeline. Read since, the record has no wrong outcome, 37,429 late rows, the new version in force at 185 s and the last keys at 353 s. It also breaks `votes-again` for three relays, which took over 40 s to catch up (bug 1272). The black start and the lost region were not played again.
