# What a validator costs as it ages

*Partly superseded by [roles](roles.md): a leaf no longer has a ledger, so what is said of positions and refs applies only to relays. Packed pages have given way to [flat tables](flat-tables.md), and refs now have [a bound](ref-window.md).*

**The problem.** A 20-minute soak's median memory went from 149 to 191 MB, and 2,000 validators took 29% more than 100. A leaf took
0.030 core, against an aim of 0.02.

**The result.** Memory is about a quarter lower and grows more slowly. It is not flat, nor is the disk. CPU did not fall measurably.

Unless it says otherwise, a figure is from 20 validators, a million accounts, 50,000 bonds and 3,000 transfers a second for 170 s, with
every answer audited. The two builds ran side by side, once, on a machine with more work than cores. "Before" is `6eb0ef0`.

## What grows

| | | |
|---|---|---|
| Positions | True state. The soak's 2.5 million become 6.4 million: most buyers get a bond that they didn't hold | 22 bytes each before, about 11 now |
| Garbage | It was allowed to be 25% of the live heap in a leaf and 100% in a relay, and so grew with the positions | Now 8 or 24 MB, plus twice what holds pointers; 10% at least |
| A checkpoint's copies | Each book was cloned and sorted | One reused copy, already in order |
| The ref index's filters | 1.5 bytes a ref | Unchanged: they stop at 18 MiB |

Twenty-two minutes into a soak, the mean leaf's live heap was 78 MB: 54 of positions and 5 of filters, and nothing else above 3.

The 29% was probably mostly age. The run on 100 validators was 50 s long and the other 300 s, and on 20 validators the same build's
median peak was 118 MB after 45 s and 142 MB after 170 s. We did not repeat the large runs.

## Positions

| | Leaf's peak, MB | Relay's | Leaf's cores |
|---|---|---|---|
| Hash tables, 16 bytes a slot | 138 | 210 | 0.051 |
| Sorted pages, each allocated to its size (`c2a373f`) | 116 | 143 | 0.049 |
| Hash tables again | 139 | 211 | 0.043 |
| **Sorted pages of 256 bytes** (`a43d9f9`) | **103** | **128** | 0.043 |

The rows with pages include the collector's new slack, which was 12 and 32 MB in the first. Pages of their own size looked tighter, but they
left holes as they grew (57 MB live in 85 MB in use), and gave the collector a pointer each.

A page costs more to search than a hash table. In seven leaves' profiles execution rose from 7.9 to 9.2 s. Checkpoints fell from 1.5 to 1.0,
collection from 0.9 to 0.4, writing the ref index from 0.5 to 0.3, and finalizing from 1.1 to 0.5, since pending refs left a Go map. In all it is a draw.
A member's list of pages is one array, so near the limit of 2^24 positions a split moves megabytes. Pages that a member frees stay its own until a restart.

The same 30-minute soak on both, the median validator's memory in MB:

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| Before | 143 | 157 | 182 | | | |
| `a43d9f9` | 109 | 106 | 123 | 126 | 143 | 144 |

The machine froze for minutes during the second half of the first, so that half says nothing. To be flat whatever the state, cold pages would have to go
to disk, with a read for each cold account. That was not built.

## CPU: what was tried

| | | |
|---|---|---|
| Bisecting for each read and write, with no hint | 5.0 µs a transfer in `BenchmarkBlocks`; 3.6 with a window's searches in step | Hints kept |
| Prefetching the cash's pages and the pending refs too | 20.96 s against 20.85 s of execution, over 20 validators | Dropped |
| Asking for huge pages for the heap | 2.8 to 3.1 µs against 3.3 to 3.5: some 3% of a leaf, for reaching into the runtime's memory | Dropped |
| Taking the absent keys from the total | A certificate of 1,400 in 2,000: 3.3 ms to 2.2; of 1,900: 3.6 to 1.8 (`BenchmarkVerifySum`, three alternating runs) | Kept |

The last does nothing for 20 validators. On 2,000 it should save a leaf one or two thousandths of a core, which has not been measured.
What is left of a leaf is spread thin: execution 36%, BLS 13%, system calls 9%, the scheduler 7%, checkpoints 4%. No timer shows.

## The ref log

An entry was 44 bytes, its checksum 4 and its share of the index 14. The index holds only a fingerprint and a number, so little is kept twice.
The height and the index of the leaf now share a word, which makes 58 bytes in all instead of 62.

Cutting the terms' hash to 64 bits as well (`c2a373f`, and so in the soak above) made it 50, and was wrong. We had thought that a collision could only harm
the sender who made it. But 2^32 tries find one, and the honest cosigner of the second DvP then never gets a receipt. It is 128 bits again.

A manifest listed every piece of the log, and would have outgrown a message in weeks. It now lists 64, and the rest are read from the checkpoint's first pieces.

**No bound is possible under the present promise.** A ref is any text, and may never settle twice, so a validator must be able to tell each
one that was used from each that wasn't. The expiry doesn't help: it is not among the terms, just so that a lost instruction can be signed again
at any time for a definite answer. If its ref had been forgotten, that would settle it twice.

A bound needs one of two changes, which are the members' to make:

- **A trade date among the terms**, with refs unique for a date, and dates older than some window refused outright. Nothing settles twice, and the log is
  dropped a day at a time. A retry after the window gets "too old", and must ask an archive for its outcome.
- **Refs that count up.** A member's used refs then shrink to a number and a few gaps, but its own references would no longer do.

## Relays and leaves: where the CPU goes

The sections above are from when leaves executed blocks. We profiled again at `5c9cd0b`, to see whether 2,000 validators could be made to fit one 32-core machine
([they don't](measurements.md#all-2000-validators-dont-fit)). These are 40 s of `/debug/pprof/profile` from 8 relays and 60 leaves of 250, at 3,000 transfers
a second, on a machine with more work than cores.

| A relay, 0.17 core | | A leaf, 0.008 core | |
|---|---|---|---|
| Desks' signatures | 47% | Checking certificates | 35% |
| BLS: votes and certificates | 25% | Checking blocks' committee certificates | 22% |
| Executing | 6% | Signing its votes | 6% |
| System calls | 4% | Syncing its signing record | 5% |
| Allocating | 2% | The scheduler | 5% |
| | | Metrics, which the bench samples | 4% |

We changed nothing. About seven-tenths of each is cryptography, and desks' signatures alone come to 16 cores on 200 relays. Syncs, wake-ups and garbage together are
about a seventh of a leaf, so removing all of them would not bring the network near 32 cores. Only checking less would, and that changes who is trusted.

## Paying for accounts and epochs

**The problem.** Named accounts, the ref window, statements and changes of the table were allowed to make a relay a tenth dearer. On 2,000 validators its memory
went from 144 to 193 MB (`e674636` against `056eab7`), and a leaf's from 33 to 39 MB, or 54 after three changes.

**The result.** On one machine a relay is now 8% above `e674636`, and a leaf 15%. A change costs a leaf little. Executing is still a third dearer.
We have not repeated the run on 2,000.

To have a large table on one machine, we made a workload of 2,000 validators, a million accounts and 50,000 bonds, gave eight validators nearly all the stake, and used `--hosts`
to start only those and eight leaves. So it lacks a real relay's 200 links, and its committees and certificates are small. The load is 3,000 transfers a second for 50 s.
These are three alternating runs of each on a quiet machine. Memory is the median of the eight validators' peaks, with the worst of all in brackets.

| | `e674636` | `f645af8` |
|---|---|---|
| A relay, MB | 128.4, 128.7, 128.6 (131.7) | 138.6, 138.8, 138.0 (141.7) |
| A leaf, MB | 30.7, 30.4, 30.7 (31.4) | 35.4, 35.2, 35.3 (36.3) |
| A relay's CPU, s | 11.4, 11.3, 11.0 | 11.4, 11.6, 11.5 |
| A leaf's CPU, s | 1.02, 1.00, 0.99 | 1.01, 1.05, 1.03 |
| Executing a transfer in `BenchmarkBlocks`, µs | 2.9, 2.7, 2.8 | 3.7, 3.9, 3.6 |
| The opening, which is most of a checkpoint's state, MB | 21.4 | 24.0 |

Before these repairs (`4563465`) the opening was 27.2 MB, and one run on a busy machine, read at 45 s, gave 170 MB for a relay and 38 for a leaf.
With three changes of 500 stakes it gave 185 and 46 MB, and `f645af8` gave 144 and 37.

| Where it went | What we did |
|---|---|
| The accounts' directory: 16 MB | Identifiers are front-coded, in memory and in checkpoints. Consent is a bit, and the hash table is fuller. It is 9 MB now. Identifiers that have no common beginning would gain less. |
| The collector's slack: up to 55 MB | It was meant to be 24 MB and twice the live memory that holds pointers. But we read that at any moment, and the runtime's figure includes new garbage. The cap of 100% had hidden this, and so each new live megabyte cost two. It is now read after a collection, and comes to 38 MB. |
| An epoch: 0.9 MB each | Epochs share their validators' names, keys and addresses. A copy is 64 KB. |
| An electorate's keys: 0.6 MB each | They share decoded keys, and add them up through pointers. A certificate of 1,400 makes 11 KB of garbage instead of 137. |
| Up to 128 committees for each electorate, as maps | Arrays, of 4 KB each. |
| A leaf's slack: as much as was live | 2 MB. That is tuning, but a leaf now makes so little garbage that its CPU hardly shows it. |

**What failed.** Reusing the batch verifiers of desks' signatures would save a sixth of a relay's garbage. But the pool kept 3.4 MB alive, all of it with pointers,
and the relay was 11 MB larger with it. Front-coding did nothing for speed: 3.78 µs a transfer before and after.

**What is left.**

- Of a leaf's 35 MB, 26 are the program's own pages, 3.4 more than before. Processes on one machine share them. Templates keep the linker from dropping unused methods; we did not try doing without.
- No part of execution stands out in a profile. Hashing takes a fifth, and so does prefetching. The extra microsecond is 0.003 core at this rate.
- An archive's second index of refs takes 2 MB or more.
- A relay receives 9 more bytes of batches for each transfer, of which the stamp is six. We left the encoding alone.
- A return fetches the window of refs as well as the state, and that is no smaller.
