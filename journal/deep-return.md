# Returning to the deep book

**The problem.** On 2,000 validators, relays that returned on empty disks to 20 million positions took up to 142 s, and were needed after 60. We had the log say when each phase ends, and played it again. The last then took 105 s.

| Phase, on two shared hyperthreads | Took |
|---|---|
| Loading the opening positions, and hashing the opening books | 6.8 s at the median |
| Fetching 529 MB, with two requests in three told "busy" | 22 to 31 s |
| Loading it | 9 to 21 s |
| Skipping to the next checkpoint, and replaying the rest | 2 to 5 s |

**But most relays did none of that.** They reckoned 6 µs an instruction against 25 ms a piece, and replayed all 360 heights, which took 60 to 90 s. From the bytes in the first report we had guessed that fetching was all of it. Only the logs showed otherwise.

## What each change gained

The figures are from `BenchmarkReturnToRecording`, with the ledger of a bench, on two cores of a busy Xeon VM. Each is one run.

| Change | Before | After |
|---|---|---|
| A replayed instruction counts twice, for its upkeep, and a piece 15 ms | It replays | It fetches |
| Pieces travel packed | 555 MB | 214 MB |
| A fetch of over 64 MB costs a server's budget half | 3.2 MiB/s from each of 198 | 6.5 |
| Loading: accounts are fetched ahead, bodies aren't validated again, keys in order skip the search, numbers are read eight bytes at once, and lists are made at their size. The second run also had huge pages, as a node does. We didn't time these apart | 10.4 s of a core | 6.7 |
| The first block hashes the opening books, so a node that skips it never does. Only an archive still saves them | 323 MB hashed twice and written | Nothing |
| The collector waits while a ledger is loaded, and pieces share a buffer | Up to 0.46 s of a core for each collection | One collection |

The index of debts came later, and took loading back to 10.2 s before it was given room ahead.

With three real validators and the desks on four full cores, and round trips of 80 to 160 ms, an empty relay opened in 4 s, fetched from its two peers in 12, and loaded in 16. One with its disk was back in 14 s. The kernel had no `netem`, so those round trips were the bench's, which leave out TCP's windows.

## Which compression

On the same pieces, in nanoseconds for each byte before packing:

| | Times smaller | To pack | To unpack |
|---|---|---|---|
| zstd, fastest | 2.37 | 5.7 | 1.6 |
| S2, which its author has deprecated: `c6ef3b60` | 1.88 | 2.1 | 0.9 |
| **MinLZ, super fast with SIMD** | 2.16 | 1.6 | 0.3 |
| MinLZ, fastest with SIMD | 2.37 | 2.5 | 0.4 |

Packing every piece as it is saved would cost each transfer 0.2 µs for ever, so a piece is packed when it is asked for. This workload's opening quantities are all equal, and real ones will pack less well.

## What we had wrong, and what is left

- **We first doubled every server's budget** (`c6ef3b60`). But a returning neighbour's packets are part of what makes a block late, so only large fetches get more.
- **We first counted all that a load allocates as live,** to put off the next collection. The process then grew to 3.3 GB. A collection is cheap, and now follows at once.
- A whole checkpoint is loaded beside the ledger that it replaces, so memory peaks near 3 GB. An empty relay still loads its opening positions before it can know that it won't use them.
- A start replays all blocks since the last saved checkpoint. One relay on a very slow machine took 78 s to open, where the others took 9 to 21. We guess that it had had no time to save any.
