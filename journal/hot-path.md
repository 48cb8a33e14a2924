# From a proposal to its receipts

**The problem.** On the standard deployment the peak day had a p99 of 6.6 to 8.9 s, against a target of 4.0. A closing block waits for about the ninth decile of the ledger nodes to execute its parent. A block of 50,000 rows took the median
node 0.45 s and that one 1.0 to 1.7 s, though both spent only 0.2 to 0.4 s of a core on it. Their machines were full: two ledger nodes got 85% of one core between them, beside the kernel and 16 validators. So a ledger node's whole cost decides the tail, and then which of its
threads goes first. It was 19 µs a row, and the target is 6.

**Method.** `BenchmarkRecorded` replays 880,000 rows at 22,000 a second: a million accounts, 180 clients, a few members far busier than the rest, and half of DvP matched. A row is 1.25 instructions, and **figures here are for an instruction.**
They are from one core of a Xeon VM that others kept busy. The same build varied by a quarter from minute to minute, so each pair of builds ran side by side, once or twice.

## What each change gained

| Change | Part | Before, µs | After |
|---|---|---|---|
| SHA-256 of sixteen messages at a time. Parsing leaves the second core | Opening envelopes | 1.34 | 1.08 |
| | Executing | 5.23 | 4.75 |
| Ed25519's curve in eight lanes | Signatures | 2.56 | 1.13 |
| Outcomes are dealt to histories and recorded as they come | Executing | | No change in processor time that we could see. By the profile, 0.5 moves to the second core |
| Prefetching by the instruction, in three steps, in place of loads by the stride | Executing | 5.07 | 5.07 |
| Huge pages, before that | Executing | 4.52 to 4.75 | 4.18 to 4.76 |
| Huge pages, after it | Executing | 5.05 | 4.53 |
| | A due trade of the night | 13.4 | 11.9 |
| No second validation; young trades' alarms unfiled; validation without `cmp.Or` | Executing | 4.29 | 4.03 |
| Prefetching the index of recent places | Finalizing | 0.19 | 0.13 |
| **All of those** | Opening, signatures, executing, finalizing, storing | **9.4** | **6.3** |
| Later, on another recording: prefetching what is about to be written, with smaller things and less garbage from checkpoints | Executing | 3.95 | 3.49 |

That is 7.9 µs a row, and then about 7.3, before checkpoints, peers and the API. **So we missed 6.** The signature for an envelope's sending came later, and is not counted.

### Lanes

One SHA-256 with the processor's own instructions takes 104 ns for one block, and 160 for a tree's node, since each round waits for the last. Sixteen side by side take 32 and 55 ns. Two vector ports and 1,700 operations put the floor at about 20 ns a block, and we measure 23.
We know of no Go library that offers this for messages of any length: `gohashtree` takes only 64 bytes, so our prefix byte would have meant a new format. The digests are the same, so no verifier changed.
Our first interface took a message in parts, and copying those cost more than the hashing. Callers now write into the queue.

A signature in a joint check took 16 µs: 4.5 for the square root that decodes its R, 8 for the sum of multiples, and the rest for hashes and scalars. With AVX-512 IFMA, R takes 2.7 µs in all, a key 1.9, and the end of a check 30.
That is 7 to 8 µs a signature. We write no curve code lightly, and this is about 400 lines. It only adds up public points. Tests compare its arithmetic with big numbers at the ends of every limb, and its decoding and sums with the library's, which other processors still use. The edge cases of ZIP-215 run through both.
Nobody outside has reviewed it.

Not built: SHA-512 in lanes, a squaring of its own, and scalars that are reduced only once. By the profile they come to 0.35 µs an instruction together.

### Memory

We expected prefetching that doesn't wait to hide 0.4 µs. It gained nothing, since the time moved into the prefetch instruction: in a VM it waits for a walk of two sets of page tables. Huge pages had gained 4% in two earlier trials, and were dropped. Together the two gain a tenth.
Go has no setting for huge pages, so a ledger node takes some addresses at its start, marks them and frees them. A busy node's memory was 767 MB against 707 before, in one pair of runs that differed in more than this.

One line that copied a struct took 5% of a matched pair. Its fields had just been written one by one, so the copy had to wait for all earlier writes to reach the cache, and some of those were misses: to the ends of the leaves, the undo log and the books.
Asking for those ends ahead took a cosigned DvP from 2.25 to 1.9 µs in `BenchmarkTransfers`, and a matched pair from 7.9 to 7.5. In the ledger alone a pair is thus four times a cosigned DvP. With the cosigner's signature and the hashing it computes to 1.5 times.

Fetching a whole node of a B-tree on the way down made the night slower, 13.8 µs a trade against 13.2, and was dropped.

### Preparing on arrival

The plan was to parse each instruction and find its accounts when its batch arrives. But a parsed instruction is about 600 bytes with pointers, so keeping a block's would cost more than parsing again, which takes 0.26 µs. Finding accounts is memory that must be
fetched again anyway. What is kept from the arrival is one bit, that the batch is valid. Taking that for granted in every live block made a test's ledger differ from its replay, so the batch itself says it.

## Priorities

In a return, replaying took 22% of all ledger nodes' time, at the priority of a neighbour's block in flight. Go has no priorities, so there were three ways.

| Option | |
|---|---|
| Pause other jobs while a block executes (argued) | It does nothing about a neighbour |
| Lock execution to a thread of a higher priority (argued) | Go stops a goroutine every 10 ms, and a locked one then needs a thread of the lower priority to start it again |
| **Lock background jobs to threads of a lower one** | Kept. The process goes from a niceness of 5 to 2, and those jobs to 8. It gets two more of Go's threads than it has cores, so that a job which waits for a core keeps nothing else waiting |

We could not measure this by itself. With it, the other changes here and those to checkpoints and votes, the median node executed 50,000 rows in about 0.33 s on the standard deployment, and a pair of blocks in a return took at most 2.7 s, where it had taken 3.9.
A ledger node took 0.28 core over that day, against 0.32. Returns are still the tail: the ninth decile then takes 1.5 to 2.5 s.
Opening a ledger could go to the background too, but a returning node is soon needed, and parts of its return have since been given their priority back. Beside a busy stranger a background job gets a seventh of a core, where it got a quarter.

A closing block was also held back until its parent was final whenever 256 trades were open, which matched sides always are. That put off a height that opened at once by about 300 ms. It now takes 4,096 that are queued or due.

## What is left

| µs an instruction | Now | Floor here | |
|---|---|---|---|
| Signatures | 1.1 | 0.7 | Four in five are cosigners', each for about two instructions |
| Opening envelopes | 0.9 | 0.5 | One parse, and five blocks of SHA-256 |
| Parsing again, and refs | 0.8 | 0.3 | |
| Positions | 1.0 | 0.4 | Twelve misses of the cache, overlapped |
| Open trades | 0.8 | 0.3 | A first side's 400 bytes, and its tree and three indexes |
| Outcomes' tree, histories, record | 0.7 | 0.4 | Six blocks of SHA-256 |
| Collection | 0.5 | 0 | Leaves, bodies and trades have pointers |

The floors are computed. No function takes over 6% of this. To halve it again would take fixed records without pointers in place of instructions, leaves and trades.
Executing a block's early batches before its proposal would shorten the wait more than that, but needs proposers to keep to an order that others can foresee. Neither was built.
