# Where the time goes

**The questions.** How far is the peak day from the least wait that its machines allow, which rows are the slowest, and what is the highest rate? One machine can't say, since the answers depend on 198 ledger nodes that share VMs, and on real round trips.

**The runs.** Commit `15949bc0` on the standard deployment: 2,000 validators on 122 two-core EPYC VMs, with AVX-512 off and 2 s blocks. Each is one run, and in each the hosts robbed some VMs, the desks' by up to 2.4 cores.
The reports are [the peak day](full-size/peak-day-38.txt) (`--chains 20 --seed 9401`), [the ramp](full-size/ramp-2.txt), and [one while 20% lies](full-size/breach-lying.txt), whose p99 is still 12 s. `tidelab report` makes the figures, as `time_spent`.

## The table

The peak day, in milliseconds. A block's phases count from its opening, in the median of 61 blocks, over the 103 or so machines on which a relay was up. The shares are of their cores' time, from when half had begun the phase until 90% had finished it.

| | Limit | Half | 90% | Last | Computing | Kernel and packets | Disk | Stolen | Idle | What the idle wait for |
|---|---|---|---|---|---|---|---|---|---|---|
| The proposal and its batches are held | 80 | 130 | 196 | 313 | 32% | 19% | 0% | 8% | 41% | The proposer |
| Executed | 185 | 315 | 596 | 1,244 | 38% | 21% | 1% | 7% | 34% | One serial lane, or they have finished |
| Validated | 160 | 260 | 288 | 392 | 45% | 19% | 0% | 7% | 28% | The committee's votes |
| Ratified | 240 | 473 | 499 | 602 | 37% | 19% | 1% | 7% | 36% | All stake's votes |
| The closing block is ratified | 320 | 711 | 728 | 867 | 30% | 20% | 1% | 8% | 41% | Others' execution, and votes |
| Sealed | 400 | 889 | 918 | 1,043 | 25% | 21% | 1% | 8% | 44% | The seals |
| Stored | 400 | 932 | 1,023 | 2,757 | 28% | 19% | 1% | 8% | 44% | Their own execution |
| **The whole block** | **400** | **932** | **1,023** | **2,757** | **30%** | **19%** | **1%** | **8%** | **42%** | |
| **A row** | **Limit: median, p99** | **Median** | **p99** | **Mean of the slowest 1%** | | | | | | |
| Due to sent | 0, 0 | 0 | 181 | 3 | | | | | | |
| Sent to its block's opening | 1,080, 2,060 | 1,293 | 3,255 | 3,371 | | | | | | The clock, and then a second block |
| Opened to sealed | 400, 400 | 999 | 2,056 | 1,311 | | | | | | |
| Sealed to stored | 0, 0 | 29 | 375 | 100 | | | | | | |
| Stored to verified at the desk | 0, 0 | 163 | 1,639 | 255 | | | | | | |
| **The whole wait** | **1,480, 2,460** | **2,665** | **4,706** | **5,042** | | | | | | |

So the wait is **1.8 times the limit at the median, and 1.9 times at p99.** The worst was 7.25 s. Over a whole block some thread was waiting for a core 40% of the time, and for the disk 5%.

**Why the last were last.** In 29 blocks the last to store was a relay that a fault or a return had hit within 30 s. In 16 its host kept a fifth of its cores or more, in 11 it was busy, in one it had cores to spare, and 4 came after the sampling had ended.
Five machines were last in 43 blocks. Four of those had 32 to 51% stolen, and the fifth had two ledger nodes and was 2% idle. No receipt needs the last machine.

**What it can't tell.** The cores are sampled every 100 ms, in the kernel's ticks, so neighbouring phases blur. The kernel's share has all calls, page faults and the VMs' tunnels, and not only sending. Nothing records when a row reached its batcher, or parts a receipt's arrival from its verification. A relay that fetched a block in bulk logs no steps for it.

## The limit

It is computed, for this protocol on these round trips, with nothing lost.

- With 30% away a quorum needs all three regions, which are 40, 60 and 80 ms apart. If every voter sent to every other, a round would take 80 ms. We send through collectors, which is two hops.
- A block takes a proposal and four rounds in turn: validate, ratify, ratify the closing block, and seal. That is **400 ms.**
- A row takes up to 80 ms to reach the proposer, and then waits for the clock: half an interval at the median, and 0.99 of one at p99.
- A peak's block has 50,000 rows, or 62,000 instructions. At [the floor](cheaper-rows.md) of 1.7 µs one core executes them in 105 ms, beside the first two rounds. Syncs and the desk's check take a few milliseconds, which we leave out.

So p99 can't be under **0.48 s and 0.99 intervals:** 2.46 s with 2 s blocks, and 0.88 s with 400 ms. [The roomy deployment's](roomy-deployment.md) 2.9 s is 3.3 times that.

## The highest rate

The peak day's market without faults, for 20 s at each rate, with six machines of desks: `--scenario healthy --accounts 1000000 --bonds 50000 --busy-members --matched 0.5 --random-refs 0.25`, with the rows' times set evenly.

| Offered a second | p99 in each 10 s | Executed: half, 90%, last | Sealed, for the median row | Cores idle | Rows that missed a block |
|---|---|---|---|---|---|
| 10,000 | 3.1, 2.9 s | 292, 559, 871 | 602 | 37% | 10% |
| 20,000 | 3.1, 3.0 s | 412, 694, 1,161 | 717 | 31% | 9% |
| 30,000 | 3.3, 3.4 s | 514, 1,110, 1,711 | 927 | 29% | 10% |
| **40,000** | **4.2, 3.8 s** | 629, 1,372, 2,641 | 1,096 | 27% | 12% |
| 50,000 | 7.3, 6.6 s | 1,109, 2,617, 4,270 | 1,641 | 22% | 32% |
| 60,000 | 10.2, 11.9 s | 1,603, 3,900, 6,186 | 3,715 | 19% | 40% |

**40,000 a second keeps p99 under 5 s,** where 30,000 is needed and 60,000 the aim. It settles about 47,000 at most, and at 60,000 the backlog made 62,280 rows late. No outcome was wrong. Nine in a hundred always miss a block, since they are sent in its last 200 ms.

Most ledger nodes have one core. At the floor of 3.2 µs a row that would do 310,000 a second, so we are at a seventh. Over the ramp a ledger node took 0.358 core for 35,000 a second, which is **10.2 µs a row.** The peak day's 16 µs has returns in it, and spreads the fixed costs over fewer rows.

## Which rows are slowest

17,340 rows of the peak day waited over 4.7 s. 13,169 of them were sent over 1.2 s before a block that then missed them. Matched rows were 31% of the 17,340, against 25% of all, and UUIDs 18% against 14%.

- **7,691 were ordinary members',** mostly in the three blocks after the return at 37 s. Once a block has been slow, [the client](simpler-client.md) keeps a whole interval's rows for its last call. The traces show that, and about 30% of such rows then missed, against 1% of the busiest member's, which leave as they fill.
- **5,478 were the busiest member's,** mostly just after a drop. Batches that were cut 450 ms before the opening, and acknowledged, were not in the block. We suspect the forwarder for the proposer's group, but that doesn't explain why some of those batchers' last cuts, which go straight to the proposer, missed too.

We tried a remedy for each with `tidelab sim play`. The peak is the first 26 s of a peak day, with 700 validators on 43 computers, `--scale 0.1 --row-weight 10 --slowness 2.3`. The overload is an outage of 30% at 6,000 rows a second, with 100 validators on 12 computers, and a weight of 8 or 9, which is at or past their capacity.

| p99, in seconds | The peak, seeds 1 to 3 | Weight 8, seeds 1 and 3 | Weight 9, seeds 1, 3, 4 and 5 |
|---|---|---|---|
| Before | 5.05, 4.71, 5.28 | 7.7, 7.0 | 10.2, 10.3, 12.6, 27.5 |
| Always keep the departure at a quarter of the gap too | not run, 4.38, 4.82 | 8.1, 7.0 | 10.0, **18.7,** 13.9, not run |
| Keep it while a block takes under 3 s | 4.37, 4.38, 4.82 | 7.8, 7.6 | 10.8, 10.3, 14.1, not run |
| **And only while blocks come on time** (kept) | **4.37, 4.38, 4.82** | 7.8, 7.6 | 10.4, 10.3, 14.1, 31.9 |
| The first of those, and [the last three cuts go straight to the proposer](tried/earlier-short-cut.patch) | 4.52, 5.30, **8.21** | | |

**What we kept is a trade.** It takes 7 to 13% off the peak's p99, and adds up to 16% where machines are already past their capacity, since two envelopes have more signatures than one. At a weight of 9 the late rows went from 2,721, 3,173, 41,924 and 129,585 to 5,537, 2,854, 81,564 and 124,342. The peak is the main job. The runs above are from before it.

## What stands in the way

| | The measurement | What it would take |
|---|---|---|
| The interval | Without faults at 10,000 a second, 2.18 s of a p99 of 3.01 s is before the opening | Short blocks, and the cores for them |
| Rows that miss a block at a drop or a return | The slowest 1% spend 3.4 s before their opening, against 2.1 s in calm | Fewer late last calls and lost cuts, without sending more. A proposer has no time for more copies, or so the last row above suggests |
| Two hops a round | An empty block is sealed after 500 ms, and after 850 with 30% away | Votes that go straight to all relays, which 2,000 validators can't pay for |
| Execution on the slower machines | The ninth decile takes about twice as long as the median at every rate, and passes the interval at 50,000 a second. The last machines are 1 to 2% idle, with two ledger nodes and 9 to 46% stolen | A ledger node on each machine, or executing batches before their proposal |
| A row's cost, which is three times its floor | At 40,000 a second: executing 37%, signatures 12%, checkpoints 9%, the outcomes' tree 8%, opening envelopes 8%, reading from peers 7%. No function has over 6.2% | [Fixed records, and a second way through the rules](cheaper-rows.md#what-is-left) |

We tried nothing in the ledger node, since we saw no small change in that profile that was worth over a few percent. So its 16 µs on the peak day and its replay of 320,000 a second stand.
