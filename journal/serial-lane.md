# The Ledger lane, without AVX-512

**The problem.** A ledger node replayed about 230,000 instructions a second on eight cores, and used two of them. The targets are 400,000, and 10 µs a row for the whole node. [Signatures](signature-hints.md) came first.

**Method.** `BenchmarkRecorded` on one core and `BenchmarkRecordedInLanes` on eight, with `GODEBUG=cpu.avx512f=off`. Each build replays its own recording of `tidelab workload --validators 4 --stake equal --rate 30000 --duration 35s --accounts 1000000 --matched 0.5 --busy-members`. That is 1.3 million instructions, and a row is 1.24 of those.

## Hashing in pairs, built and taken out

It has since [come back](cheaper-rows.md). Without AVX-512 each leaf, node and ref went through `crypto/sha256` alone, which was 1.1 µs an instruction on a busy Xeon. Each round of the SHA extensions waits for the last, so `99b65acd` had `hashqueue` take two messages through them at once, in assembly of our own.
One, two and three blocks took 57, 137 and 173 ns there, against 106, 157 and 213. We know of no Go library that does it.

A [review](review-of-signatures.md) took it out, since it gains a ledger node **1 to 2% of its time** by itself. The least of 1,000 runs in turn gave 56, 106 and 153 ns, against the library's 101, 150 and 193, which is 1.26 to 1.8 times as long. In profiles of three real ledger nodes at 9,000 rows a second the assembly had 2.0 to 2.6% of the samples, and at 3,000 about 1%. The gain is computed from those two. The figures below were taken with it.

## Checkpoints were serial

We had taken the lane's time for executing. But on eight cores it was 3.9 µs an instruction, of which executing was 2.65. A block holds the ledger's mutex throughout, and a checkpoint's cut needs it several times for each member. So when blocks followed without a gap, the cut got nowhere, and the closing block that needs its root stopped to make it.

| Option | |
|---|---|
| Hand the mutex over between instructions (argued) | The cut runs at a low priority, so on a busy machine the block would wait for it hundreds of times |
| **The block runs the cut's reads itself** | Kept. Only the copying of positions is then in the lane, which is an eighth of the cut |
| The same, but only from the second block of transfers on | On three cores the lane still stood for a median of 155 ms at each checkpoint, against 0. Kept for machines of two cores, where a cut would take its time from a block that desks wait for. That part is argued |

## What gained too little

| Tried, on a busy Xeon | Result |
|---|---|
| Collecting the addresses to prefetch, and asking for them in one tight loop, so that walks of the page tables overlap | 4% of executing, for groups of 2 and of 8. Groups without the list lost 4%. The four ways took turns every 1,024 instructions |
| `MADV_COLLAPSE` on the whole heap before each block | 13% of executing, in one pair of runs. But collapsing took 3 ms a megabyte, which a returning node can't spare, and the kernel's setting `always` gives the same for nothing |

## Parsing on another core, built and taken out

The commit "Parse a large block, and find its accounts, on another core" has it, and the next takes it out. A third goroutine parsed 512 instructions at a time, hashed their refs and found their accounts, under a lock that only the opening of an account shares.
Those are a fifth of executing. But a parsed instruction is over 600 bytes, which the executing core must then fetch from the other's cache. On eight cores of an EPYC the runs were 262, 338 and 253 thousand a second with it, and 207, 238 and 290 without, in turn. By the profiles it saves 8% of executing.
On four busy Xeon cores it gained 2% and took 8% more processor time, and on one it lost 2%. Most ledger nodes have under one core. It would pay once a parsed instruction is a small record.

## Where it stands

µs an instruction on one core of a shared EPYC, as the range of three runs that took turns. The second column has the hints, the pairs and the packed trades, and checks 2,000 signatures together.

| | `37f3865a` | `b77cb9b2` | Floor |
|---|---|---|---|
| Signatures | 1.81 to 1.87 | 0.59 to 0.71 | 0.35 |
| Opening envelopes | 0.91 to 0.94 | 0.59 to 0.75 | 0.4 |
| Executing, with the outcomes' tree and histories | 3.49 to 3.81 | 3.03 to 3.44 | 1.7 |
| Checkpoints and upkeep | 1.01 to 1.11 | 1.06 to 1.10 | 0.05 |
| Storing and finalizing | 0.21 to 0.24 | 0.20 to 0.23 | 0.1 |
| **All** | **7.6 to 7.9** | **5.5 to 6.2** | 2.6 |
| Thousands a second on eight cores | 220 to 233 | 232 to 241 | |

The floors are computed: see [the hot path](hot-path.md#what-is-left). With checkpoints beside execution, eight cores gave 207, 238 and 290 thousand in a later and noisier sitting, the first with its cores taken away for 7 s. The lane then waited 0.1 to 0.2 s of 4 to 6 for checkpoints. **So we miss 400,000.**

What is left of the lane in the best run, in µs: matched sides 0.9, plain transfers 0.4, parsing 0.25, asking for memory about 0.5, refs about 0.3, the cut's reads 0.2, finalizing 0.2, and once for the whole replay the genesis books.

## At full size

One peak day of `e017886f` on the standard deployment, without AVX-512, took 16.8 µs a row, against 22 for `76608ced`. **The target is 10.** By the profile, desks' signatures are now 11% and opening envelopes 7%. Executing with the outcomes' tree is 36%, checkpoints 7%, peers 10% and the API 6%. Over a third of the signatures' time is for keys.

We suspected fresh memory, since a ledger node grows by 200 MB in the first peak. But the slowest tenth grew no more than the quickest, and later peaks were no quicker. What sets the time of a block is who shares the machine:

| 151 ledger nodes in the first peak, by their time for a block | ms | Ledger nodes on the machine | Its kernel, cores | Stolen | Idle | The node's threads that wait |
|---|---|---|---|---|---|---|
| The quickest tenth | 202 | 1.0 | 0.22 | 0.02 | 1.44 | 0.19 |
| The sixth | 464 | 1.8 | 0.47 | 0.21 | 0.69 | 0.72 |
| The slowest tenth | 918 | 1.75 | 0.59 | 0.42 | 0.23 | 1.75 |

Among 28 nodes that no fault touched, a row's execution took a median of 8 to 10 µs of wall time within a peak. It took 5.3 to 6.6 in a peak's last block, when little is arriving for the next, and 12 to 25 in the first seconds of a return.

Not built: checking early batches at the background's priority. Those checks are about 7% of such a machine, and the lane has one thread there, so a slowed check would hold up the last cut's by about as much as it saved.
