# Climbing out of trouble, at full size

## The questions

One machine can't hold 440 ledger nodes, and the simulator's costs are estimates. The collapses come from what a packet, a page fault and a neighbour cost on a two-core VM. So these need the standard deployment:

1. Where does the time of `rough-start`, `crowded-day` and `upgrade-day` go before any cure? Are they as hard as the independent runs that found bugs 1528 to 1530?
2. With the first cures in, what is left?
3. Does the final code meet the figures, beside `d6e4ef6e` on the same machines? What did the cures cost the peak day, the grey day and the night?

## Before any cure

The build is `134d716f` with the three scenarios, on 122 two-core Zen 3 VMs without AVX-512, with workload seed 11001. Each is one run, and [the reports](full-size) have the scenarios' names. No outcome was wrong.

| | Our scenario | The independent run of `d6e4ef6e`, on Zen 4 |
|---|---|---|
| The black start's backlog, and its night | 71.5 and 109 s; 326,193 late | 75 and 110 s; 834,726 late |
| The crowded day's worst wait | 65 s; 290,075 late | 59 s; 191,998 late |
| The upgrade's slowest return | 63 s; none late, worst wait 7.6 s | 55 s; 6 late, worst wait 10.3 s |

So they are about as hard. They also found bug 1734.

### Where the rough start's time went

Times count from the quorum's restart at 125 s. The limit takes 0.6 core for a ledger node, 6 s of a core to load, and 13 µs a row, which is 46,000 rows a second against 10,000 new ones. So 220,000 waiting rows are gone after **19 s,** and a million trades at 15 µs take 32 s more.

| Phase | Rows | Took | Half of the relays' stake had executed, and 90% | Limit |
|---|---|---|---|---|
| Loading, until the first block is validated | | 11.4 s | | 10 s |
| The rest of that pair, which begins the night | 0 | 4.1 s | | 0 |
| The second pair, as 30% restarts beside it | 167,121 | 11.3 s | 8.9 and 14.7 s after its opening | 3.6 s |
| The third, at the second outage | 181,587 | 12.0 s | 6.8 and 13.3 s | 3.9 s |
| The fourth | 185,184 | 5.5 s | 4.2 and 7.8 s | 4.0 s |
| Nine more, each with a share of the night | 364,000 | 27 s | 1.9 and 3.2 s | 7.9 s |
| **The backlog is gone** | | **71.5 s** | | **19 s** |

In the median block, until 90% of the machines had stored it, their cores were 45% computing, 27% in the kernel, 6% stolen and 22% idle, with nothing on disk. The last machine was last for more work in 55 blocks, for stolen time in 14, and for a fault in 7. All five that were last most often had two ledger nodes, and four of those were idle under 6% of the time.
In the backlog a ledger node got 0.51 core. Executing had 56% of that, of which 10 points were `leads.push`. Chores had 20%, and signatures 6%. **So the machines were busy, and each must get less to do.**

### Where the crowded day's time went

The limit for a pair is 0.4 s, and for a row's wait 2.5 s, as on [the peak day](where-the-time-goes.md#the-limit). Milliseconds after the median pair's opening, for half and 90% of the relays' stake:

| From | Trouble | Held | Ratified | Sealed |
|---|---|---|---|---|
| 0 s | None | 78, 127 | 515, 543 | 867, 916 |
| 15 s | Swamping, and the first change | 496, 1,810 | 3,402, 6,079 | 8,742, 11,698 |
| 35 s | Censorship and a cut | 699, 1,080 | 1,491, 1,547 | 2,063, 2,103 |
| 60 s | Equivocation | 2,521, 5,113 | 7,888, 8,390 | 11,782, 13,065 |
| 88 s | Lies, the second change, and old disks | 1,388, 7,122 | 17,874, 19,047 | 30,556, 31,113 |
| 110 s | All honest, with 560 relays | 1,390, 2,506 | 3,119, 3,280 | 6,206, 6,796 |

The cores were 36% computing, **36% in the kernel,** 12% stolen and 16% idle, and a thread was waiting for one 73% of the time. The median machine sent 17,400 packets a second. The last to store a block was last for stolen time 13 times, for a fault 12 times, and for more work 6 times.
One cause was new to us. Swamping alone cost nothing. But the first change opened 1,400 connections on each machine at once, and the two pairs after that took 9 and 11 s.

### The upgrade day

The median block was sealed on half the machines after 709 ms, on 90% after 738, and on the last after 955. It was stored after 779, 976 and 4,452. A row took 2.3 s at the median, and 5.1 s at p99. One machine was last in 31 blocks of 62: it had two ledger nodes, 26% stolen and 2% idle. **So here it is the tail.**

## With the first cures

`c96e5315` had the first form of each cure. It played the same workloads on another set of machines, of the quicker Zen 4 kind, so part of the gain is not ours. [The reports](full-size) end in `-2`.

- The rough start's backlog took **23.8 s,** and its night 84 s. 22,712 rows were late. We ended that run before the desks had compared their positions.
- The crowded day's worst wait was **24.9 s,** with 51,819 late. Equivocation still doubled the packets, which led to [two more steps of shedding](shedding.md). And rows [stayed at the desks](rows-in-slow-pairs.md) for 4 s.
- The upgrade had no late row. Three relays took over 25 s, on machines that were 1 to 7% idle.

## Beside the last release

These had a new workload seed, 11002, and one set of Zen 3 machines. [The performance page](../docs/performance.md#getting-out-of-trouble) has the figures. Each is one run, and no outcome was wrong in any. [Three runs each on one machine](timing-the-climbs.md) show the spread.

| Day | `d6e4ef6e` | New | Its build |
|---|---|---|---|
| Rough start | `rough-start-3` | `rough-start-4` | `743a04f8` |
| Crowded day | `crowded-day-3` | `crowded-day-4` | `743a04f8` |
| Upgrade day | `upgrade-day-3` | `upgrade-day-4` | `743a04f8` |
| Peak day, with chains | `peak-day-48` | `peak-day-49` | `743a04f8` |
| Night, with two outages | `night-11` | `night-10` | `1fa692ae` |
| Grey day, on 300 relays | `grey-day-12` | `grey-day-11` | `1fa692ae` |

What landed after `743a04f8` changes the agent, authorisations, bans in version 4, and [when a link asks for a nod](bugs/bug-1797-many-relays-find-a-hung-proxy-late.md), which adds about 2% of packets.

- **One run is not counted.** In `peak-day-47`, of `1fa692ae`, one desks' machine lost five of its eight cores to its host, and sent rows up to 7.8 s late. 20,187 rows were late, and one waited 34 s, while the chain kept its pace. We replaced that machine. We have no such run of the old build, so we can't say whether [seconders](seconders.md) make bug 1117 worse.
- In the old build's rough start, three ledger nodes were killed near its end, probably for memory. None was in the new.
- Four machines also took CPU profiles all the while, in every run.

### Where the rough start's time goes now

| Phase | Rows | Ended, after the quorum's restart | Half of the relays' stake had executed, and 90% | Limit |
|---|---|---|---|---|
| Loading, and the first pair | 22,245 | 8.3 s | | 7 s, at today's 0.6 of the cost |
| The second pair | 180,660 | 12.1 s | 2.5 and 5.1 s after its opening | 3.9 s more |
| The third | 104,739 | 16.2 s | 2.0 and 5.2 s | 2.3 s |
| Three more, as 30% restarts beside them | 96,942 | 23.2 s | 1.7 and 2.4 s | 2.1 s |
| **The pair in which a fifth is killed** | 47,020 | **31.4 s** | 2.5 and 8.0 s | 1.0 s |
| Two more, until the backlog counts as gone | 92,807 | 36.4 s | 1.6 and 2.6 s | 2.0 s |

So the stall's rows were all but gone after 16 s, against a limit of 13. **Nearly all late rows were sent from 15 to 25 s, and waited for that one pair of 8.4 s.** Its votes took 2.7 s. Then its closing block needed relays that had restarted 11 s before. Ledgers that opened during the backlog took 10 to 13 s to load, where those in the dark took 4.
In the median block the cores were 38% computing, 24% in the kernel, 4% stolen and 33% idle. The last machine was last for more work in 58 blocks of 89.

### Where the crowded day's time goes now

Until the second change, at 72 s, no row waited 10 s, through swamping, censorship, a cut, a change and 12 s of equivocation. Then three pairs took 10 to 14 s. These are the 244 cores of the validators' machines.

| From | What is on | Honest relays' validators | Their ledger nodes | New ledger nodes | Honest leaves | The attackers, with their ledger nodes | Kernel | Stolen | Idle | Packets a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 s | Nothing | 8 | 26 | 0 | 10 | 14 | 32 | 4 | 141 | 0.5 million |
| 40 s | Censors and a cut | 15 | 27 | 2 | 14 | 22 | 55 | 7 | 109 | 1.0 |
| 60 s | Equivocators | 26 | 26 | 2 | 12 | 31 | 87 | 28 | 39 | 1.9 |
| 90 s | Liars, 99 new relays, and old disks | 24 | 32 | 17 | 15 | 20 | 97 | 33 | 19 | 1.9 |

The first five columns include their processes' own time in the kernel.

## What stands in the way

| Missed | The measurement | What it would take |
|---|---|---|
| The crowded day's 15 s | From 80 to 100 s the machines were 6 to 8% idle, with 40% in the kernel, and a quorum needed 98% of the stake that was honest and sound. A row waits about two and a half pairs, so 15 s needs pairs under 6 s. Even with all honest, 562 relays used 80% of the cores | Fewer ledger nodes on a machine than four or five, new ledger nodes that yield while the chain is late, and fewer packets for a batch. [The leads](rows-in-slow-pairs.md) are not tried |
| The rough start's 35 s, by 1.4 s in one run of two, and its late rows | The pair at the second outage, above | A ledger that loads in 4 s beside a busy neighbour. [Fresh memory](opening-a-ledger.md#what-stands-in-the-way) is a third of that |
| Its night in 60 s | The night runs only once the backlog has gone, at about 6 µs a trade [on a quick core](a-long-agenda.md) | A cheaper trade |
| A relay's return in 25 s | Of 223 returns, the median took 4.8 s and nine in ten 8.5 s, against 5.3 and 11.4 s before. Two took over 25 s, both on one machine. That had 1.24 cores idle before the old build's upgrade began, and 0.47 before the new one's, since its host then kept a quarter. One was back after 45 s, and the other not after 38 s, when it was killed again | Nothing that a node can do with 0.08 core. That machine also took profiles |
| The night's worst wait of 8 s | One transfer, the same in both builds, depended on the night's trades and waited for their end: [bug 666](bugs/bug-666-a-night-takes-over-ten-seconds.md). The new build's others waited up to 8.4 s | A shorter night |
| The grey day's 8 s | It had 6.3 s until 30% miscomputed and was then restarted. **The new build may be slower here:** its p99 was 6.5 s against 5.7, and over 1 s higher while stake was slow, stuttered or lost packets. The two runs were 48 minutes apart | Not traced. Stand-ins and the stretched window act on just such slow rounds |

## The rig

A spare machine gathered each run's records and made its report, while the next was played. Three loans took about 450 core-hours in all.

## The grey day's slowest rows

Is the new build slower on the grey day? We played its first 62 s in the simulator, with 400 validators, 150 relays and 60 computers, at `--scale 0.04 --row-weight 25 --slowness 1.3`. These are p99s in seconds, for seeds 1 to 3.

| `d6e4ef6e` | `4a545a05` | Just after that, with the old build's draws of proposers (version 4) |
|---|---|---|
| 3.7, 3.5, 3.5 | 4.9, 4.7, 4.9 | 6.0, 3.4, 3.5 |

In every run over 4 s, the slowest rows had missed the same kind of block. Its first proposer was away, and a ticket won whose candidate had been made 0.5 to 0.8 s *before* the height opened. We take that for one of the relays whose clocks are 1.5 s fast. It is backed the moment that emergency mode opens, before any rival is made, and lacks the last 1.2 s of rows, which wait 2 s more. One such block in thirty decides the p99. At full size the same mark shows, as a block whose median row is 1.8 s old and not 1.2. Older builds' runs have it too (`grey-day-8` and `-9`).

So the figure goes much by the draws. Six runs can't rule out that the new build has more such blocks, and the rule that backs them has not changed. Stand-ins and the stretched window are unlikely causes: no pair was slow before those blocks. `grey-day-11` also had a machine that lost 32% of its time to its host, and was last in 60 blocks of 86.

Not tried: to back a ticket that came before the opening only once the others have had their turns.
