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
