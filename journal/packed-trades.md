# Packed trades, and the deep book's figures

**The problem.** On 2,000 validators a ledger node of the deep book took 2.65 GB, against a limit of 2.5 and an aim of 1.5. Of a live heap of 2,120 MiB, trades were 716 and their bodies 173. Relays that returned on empty disks took up to 48 s: 3 to 10 to open, 4 to 10 to fetch and 8 to 24 to load. So a return is now bound by the cores.

| Option | Bytes for a short trade, with its body | Why not, or why |
|---|---|---|
| As it was | 465 | |
| Narrower fields (computed) | 400 | Too little |
| The second side in an allocation of its own (computed) | 370 | It helps only cosigned trades, as the bench's are. Real ones are matched |
| Keep the checkpoint's row (computed) | 130 | Decoding needs the members and the calendar, and takes 2 µs |
| **The struct's words without their leading zeros** | 205 | Unpacking takes 0.14 µs, a new plain field needs no code, and the collector skips it. The price is `unsafe`, in one file |

Only trades that are short or on hold, and have no extras or request, are packed. **A book of dated or unmatched trades gains nothing:** the queues point to those, and the night still takes 740 bytes for each. `BenchmarkNight/500000` took 8.64 µs a trade before and 8.66 after, one run each, side by side.

The collector's allowance would have taken up what that frees, since it let any heap grow to 2,100 MiB. That is now 1,400, and more only if there is much to scan.

A trade's row now has its accounts' numbers, refs are hashed sixteen at once, and numbers are read in runs. We did not time these apart. Together a restart went from 10.1 s of a core to 8.7, and a whole checkpoint from 494 to 503 MB. We had expected a fifth.

## Where it stands

All on a busy Xeon VM, at `71677b60`. *Real* is one run of `deep-book`, seed 90177, with two validators and eight clients on four cores, stopped before its audit. *Alone* is [`BenchmarkDeepBook`](checkpoint-log.md#the-deep-book) on two cores, with an earlier run at `22746bc2` in brackets.

| | Before | Now | Must |
|---|---|---|---|
| Resident memory, real | 2.73 GB | 1.87 GB, and 2.03 after serving a return | 2.5, and aim at 1.5 |
| Its peak in a return | 3.22 GB | 2.46 GB | |
| Live memory, alone | 1,949 MB | 1,570 MB | |
| Disk writes, alone: idle and at 3,000 a second | | 0.007 and 0.59 MB/s | 0.1 and 2 |
| A restart, alone | 8.0 s | 5.8 s (7.1) | 10 s |
| A return on an empty disk, real | 20.8 s, fetching 390 MB of changes | 20.1 s, fetching all 528 MB: 1.4 to open, 12.7 at its one peer's rate, and 5.1 to load | 30 s on two cores |
| Opening and loading, alone | | 8.1 s (9.6) | |
| A transfer's time against a tenth of the book, alone | 1.22 times | 1.15 (**1.32**) | 1.3 |
| The same for each real ledger node, at 6,000 a second | | 1.22 and **1.39** | |
| `tidewater genesis`, on two cores | 41 s | 38 s, without a table of the file's words | A minute |

The real run before, at `13152dee`, entered its trades four times as fast, so its two returns differ in kind.

**What fell short.** The ratio straddles its limit. In the profile most of the difference is the sweep of short trades, which misses the cache more among two million, and then the hashing of members' lists.
Memory misses its aim: of 1,612 MiB that are live, trades have 389, their indexes 430, and accounts and positions 460. An empty relay still loads opening positions that it won't use, which is 0.57 GB of its peak.
