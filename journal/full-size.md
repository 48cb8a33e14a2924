# Format 2 at full size

## What one machine showed

The first 50 s of the peak day, seed 5521: 100 validators with 24 relays, and 180 clients, on 32 cores. Format 1 is `72bda034`, which is `6bec8f30` with the new bench. Format 2 is `0cb13dce`, just after envelopes. They ran in turn.

| Run | Format 1: p99 around the worst fault, worst wait, late rows | Format 2 |
|---|---|---|
| 1, while the host took much of the cores away | 510,404 unanswered, 652,779 late | 14.1 s, 19.4 s, 65,146 |
| 2 | 18.9 s, 19.5 s, 149,250 | 3.4 s, 4.2 s, none |
| 3 | 14.4 s, 15.0 s, 129,873 | 3.7 s, 4.4 s, none |

A ledger node of format 2 took 0.54 core, at 16,000 rows a second.

## The question that it leaves

Each ledger node there had a core of its own, and served 24 relays' share of the desks. On the standard deployment two of them share two cores with 14 leaves, and every batch must reach 256 relays.
Does the peak day hold there? Is a return dearer with 256 relays than with 198, as the simulator says? And what is the highest rate?

## The peak day on 122 machines

[The setting](../docs/performance.md#the-setting) is the standard one, with desks of eight cores. Every run is here, in order, and [its report](full-size) has the same number. All but the last have seed 7101.

| | Build | Relays | p99 around the worst fault | Worst wait | Late rows, of 1.84 million |
|---|---|---|---|---|---|
| 1 | `aa0a9c07` | 256 | none: it collapsed | 1,165,747 unanswered | 1,308,000 |
| 2 | The same | 198 | 12.6 s | 16.9 s | 82,303 |
| 3 | The same, with blocks of 8 MiB | 256 | 68 s | 1,761 unanswered | 878,653 |
| 4 | **Format 1,** `72bda034` | 198 | none: half waited over 87 s | 831,964 unanswered | 1,346,694 |
| 5 | `e748a6ca`: less repacking, and repeats limited by their bytes | 256 | 21.4 s | 26.2 s | 354,222 |
| 6 | `b4dc2ac9`: also fewer copies from clients | 198 | 8.1 s, until **all receipts stopped at 87 s** | 394,298 unanswered | 394,300 |
| 7 | `dbc2eb89`: also quicker catching up, and archives only by stake | 198 | **6.6 s** | **8.4 s** | **0** |
| 8 | The same | 256 | 13.2 s | 14.3 s | 58,246 |
| 9 | `52c74e74`, with seed 90412, which we had not tuned on | 198 | **8.2 s** | **11.6 s** | **4** |

Runs 1 to 6 made every relay an archive, as the bench does unless it is given `--keep-blocks`. So format 1 had the harder setting, and run 2 is the one to compare it with. Run 7 changed two things at once, and we don't know what each gave.
One machine was lost during run 7, and four in run 9. The audit reports their validators as never having voted again, and no others.

- **Run 1 was a storm of batches.** From the restart on, relays that had never left received 10 to 14 MB/s for a load of 1.5. Over 1,024 batches waited, so every proposer repacked the backlog, and late answers were asked for again. [envelopes.md](envelopes.md) has the fix. Neither one machine nor the simulator had shown it.
- **Our first guess, that the larger blocks were too large, was half right.** With small ones there was no storm, but the network settled only 11,000 a second.
- **Clients fed it.** On a slow network each envelope was batched up to ten times: see [door.md](door.md).
- **Run 6 is [bug 98](bugs/bug-98-no-desk-was-answered.md) again.** We had deleted the nodes' data before we read the report, and so can't say why. Keep it next time.
- **Runs 3, 4 and 5 refused matched sides** as `too many open instructions`, since their counterparts were late. That was right by the rules, though the audit then called it wrong. The default quotas now lend room to such sides.
- **256 relays cost more than their slack is worth on these machines.** They double the stake of ledger nodes that may fail in an outage, but also the wait: compare runs 1 and 2, and 8 and 7. So the reserve is off by default.
- Staggering the returns for longer gave no clear gain in the simulator. It is kept as `1720104b`.

**What is left.** We miss the target of 4.0 and 6.0 s even before the first return. A ledger node takes 0.31 core at 16,700 rows a second, which is 19 µs a row against a computed floor of 5. The kernel and the tunnel took about a quarter of each machine that we sampled.
Execution runs at a low priority, and took 0.4 s of each second in run 2. The last returning ledger node needed 50 s in run 7, and is needed after 15.

## The other days

[docs/performance.md](../docs/performance.md) has their figures. The night ran on `b4dc2ac9`, with every relay an archive. The ramp and the grey day ran on `52c74e74`, which lacked one and three machines.
Under overload the ramp settled 16,600 a second, and 38,000 once the load had ended. So turning work away still costs more than half of the capacity.

We did not play the deep book, `tail-stampede`, `split-brain` or `blackout`, or the ramp with 30% away.

## The next question: where does the wait go?

On 32 cores the peak day has a p99 of 3.5 s, and here 6.6. The reports give each node's total cost, but not which step of a height is late, or on whose machine. Only these machines have the shared cores and the tunnels.
So we record each height's steps at every relay, with profiles of the ledger nodes, the validators and the desks during the peaks. We play each redesign here once before we keep it, since the simulator missed the storm.

## What the steps showed

These VMs were AMD EPYC with AVX-512. Run 10 and the first night and grey day had one set of them, and all the rest another. Each run's printed report is [beside the others](full-size).

| Peak day | Build | Seed | p99 around the worst fault | Worst wait | Late rows |
|---|---|---|---|---|---|
| 10 | `0a0ba585`: little but the log of steps | 7101 | 8.9 s | 10.9 s | 2,865 |
| 11 | `593810e9`: [tails](tails.md), [the hot path](hot-path.md), [checkpoints as a log](checkpoint-log.md), [shorter rounds](rounds.md) | 7101 | 5.3 s | 7.1 s | 0 |
| 12 | Nearly that, with [lanes](lanes.md) | 7101 | 4.5 s | 7.1 s | 0 |
| 13 | `593810e9` again, in case run 12 had gained only from warm memory | 7101 | 4.9 s | 7.1 s | 0 |
| 14 | `691e4ca6`: lanes, and the mends below | 31877 | **4.2 s** | **5.1 s** | 0 |
| 15 | The same | 55203 | **5.5 s** | **6.6 s** | 0 |
| 16 | The same, with 256 relays | 55203 | 5.4 s | 6.6 s | 0 |
| 17 | The same as 14 | 80417 | **4.1 s** | **4.9 s** | 0 |
| 18 | Format 1, `72bda034`, with three machines lost | 55203 | none | 1,030,511 unanswered | 1,320,943 |

We had tuned on none of the last three seeds. Run 11 changed four things at once, so their own entries give what each gained, mostly from one machine. A first try of run 18 sent no load, because of a flag that format 1 lacks.

| Other days | `0a0ba585` | Between | `691e4ca6`, with new seeds |
|---|---|---|---|
| The night: last ending, and the worst immediate wait | 91 s, 65 s | 62 s, 25 s, and one row unanswered | 40 s, 9.2 s |
| The grey day: p99 and worst | 14.3 s, 17.9 s | 5.7 s, two rows unanswered, and 37 ledger nodes restarted | 4.7 s, 5.3 s |
| Offered 50,000 a second for a minute | | 32,000 settled, and one row unanswered | |
| The deep book | | | 22 s and 24 s, and 89,027 late |
| `tail-stampede` | | | 13 s and 14 s, and 23,376 late |

- **A wait is a row's age when its block opens, and then the pair of blocks.** In run 10 the age's p99 was 2.5 s when calm and up to 8 s after a fault, and a pair took 1 s to 3.9 s. Now they are 2.2 s, and 0.7 s to 1.7 s, but for the thaw below.
- **We had thought that drops were the trouble. It is returns.** Most drops now have a p99 of 3.4 to 4.0 s. While 600 frozen validators thaw, the machines are full, and the closing block waits for the slowest tenth of ledger nodes.
  In run 14 nearly all the rows over 4 s were the busiest member's, sent between 1.4 s before the thaw and 1.6 s after. Those sent before it missed their block, and we don't know why. Its client may have turned to frozen relays as its peak began.
- **The seed matters more than our last changes.** It decides which machines the large relays share, and run 15 was slow even before its first fault.
- **The worst wait of runs 11 to 13 was no fault's.** At 96 s the ledger begins to forget refs, and desks of random refs then read their history while rows waited. They now read it sooner.
- **Two bugs showed only here.** The unanswered rows of the night and the grey day were [bug 279](bugs/bug-279-retry-missed-its-ending.md); we did not trace the one at 50,000. The restarts came from a checkpoint whose saving took 5 s on a slow disk, which the watchdog took for a hang.
- **A day's books took a third of all ledger nodes' time just as the night began.** They now wait until the settlement clock has caught up.
- **256 relays no longer double the wait.** But around two of the three drops they added a second, so the larger slack stays off by default.
- **`tail-stampede` is worse than the 9.65 s that `6bec8f30` once had,** though not on these machines, so it may or may not be a regression. Its seven regions were folded into three, which put 23 validators on each European machine, and three machines were lost at some time during it.
  Two pairs took 7 s each while 1,600 processes started, and nearly all of that was in rounds of votes. That is bug 77.
- **The deep book's relays needed up to 142 s on empty disks,** against 22 s on one machine, and were needed after 60. So the second drop left 14 s without a block. Until then no wait was over 7 s. Two ledger nodes of 2.5 GB each share 8 GB there. One ledger node was restarted by its watchdog, after a job that computed for 20 s. We did not find out which.
- **The highest rate is bound by the cores.** A ledger node takes 15 µs a row at 32,000 a second, against 7.3 in a replay with no network, checkpoints or API. We played no rate between 25,000 and 50,000.

We did not play `split-brain`, `blackout`, a night of repos, the ramp with 30% away, or a peak day with every relay an archive.

## The third question: what does a return cost its neighbours?

On one machine a relay returns to the deep book in 22 s, and here in 142. A thaw costs no wait there, and over a second here. Only these machines have the round trips, the tunnels, and two cores that a live relay shares with a dozen returning processes.
So we record each process's time every 150 ms, and the phases of each return. We also play `tail-stampede` with format 1 on the same machines, to learn whether 14 s is a regression.

The last question is whether the final code keeps every promise there, on all the days, with seeds that we have not tuned on.

## What those runs showed

Runs 19 to 24 had one set of VMs, and the rest another.

| Peak day | Build | Seed | p99 around the worst fault | Worst wait |
|---|---|---|---|---|
| 19 | `da17a3ce`: nearly run 15's code | 55203 | 4.48 s | 7.07 s |
| 20 | The same, with 248 relays for a slack of 7% | 55203 | 6.36 s | 7.45 s |
| 21 | `adcbcc19`: [cheaper returns](deep-return.md), [fewer copies from clients](burden.md), joint checks of batchers | 55203 | 4.06 s | 5.07 s |
| 22 | `9d86191d`: [a proposer finishes its checks, and relays send fewer packets](capacity.md) | 55203 | 3.78 s | 4.61 s |
| 23, 24 | With [right of way](right-of-way.md), after two runs that we spoilt | 55203 | 4.15, 4.16 s | 5.04, 5.03 s |
| 25 | `c32d15b1` | 20931 | **4.004 s** | **5.03 s** |
| 26 | The same | 64457 | **3.71 s** | **5.07 s** |
| 27 | The same | 77023 | **3.60 s** | **4.63 s** |

No row of format 2 was late. We had tuned on 55203, and on none of the last three seeds.

| Other days | Build | Result |
|---|---|---|
| `tail-stampede` | `da17a3ce` | Worst 5.9 s; the last ledger node was back after 20 s |
| | `c32d15b1`, less two machines | Those held 6.75% of stake, so it rightly stalled whenever 30% more was away: 595,170 rows count as late |
| The deep book | `da17a3ce` | Worst 5.7 s; returns took up to 105 s |
| | `6884c695` | Worst 4.8 s; up to 68 s on an empty disk, and 30 s with one |
| A stall of 35 s | `adcbcc19` | First receipt after 5.25 s, and the backlog gone after 10 s |
| 50,000 a second, with bursts of twice that | `adcbcc19` | p99 8.5 s, and 464 late; 10 µs a row |
| A steady 50,000 | `6884c695` | p99 12.8 s, and 120,427 late; 11 µs a row |
| `blackout` | `6884c695` | None late; confirming 5.8 s after the restart |
| `split-brain` | `6884c695` | None late, but 9.95 s while 33% equivocated |
| A night of repos | `6884c695` | Last ending 25.5 s; worst immediate wait 4.9 s |
| The night | `c32d15b1`, less two machines | 33.3 s and 4.8 s |
| The grey day | `c32d15b1` | p99 5.14 s and worst 5.8 s; [bug 290](bugs/bug-290-slow-disk-taken-for-a-hang.md) |

- **The stampede's 14 s was probably our own doing.** With its regions spread evenly over the machines, and none lost, nearly the same code took 5.9 s. So we did not play format 1.
- **The deep book had no late row even before its fix,** with another seed. In both runs the last relays were still away when the second drop came, so that is luck as much as margin.
- **The steady 50,000 was worse than the earlier one with bursts.** The VMs and the seed differed, and so did the relays' window. We don't know which mattered. Pairs took 3 to 4 s, most of it execution.
- **The grey day got worse than its 4.66 s,** again with another seed. Its worst stretch is the last, in which 30% computes wrongly and returns.
- **A slack of 7% costs 1.9 s,** since most machines then have two ledger nodes. It stays off.

After the loss of those machines we gave up format 1's peak day, and 40,000 a second with 30% away. The outside checker could not read a record from many machines: it looks for the genesis and the rows' expiry on the first, which has no desks.
We did not play two million trades, twice the highest rate, or any rate between 25,000 and 50,000 without a fault.
