# Executing blocks cheaply

*Partly superseded by [roles](roles.md): only relays and observers execute now. Open trades were made cheaper [later](#trades-that-stay-open).*

Every validator executes every transfer and holds every position, so this sets the floor of its cost. The aim for a whole validator
is 0.02 core and 150 MB at 3,000 transfers a second: under 7 µs a transfer, network included.

## How it was measured

`GOGC=25 go test ./internal/ledgernode/replica -run - -bench Blocks -cpu 1 -benchtime 128x`: a million accounts with three positions each,
50,000 bonds, 180 members, 6,000 transfers a block, half of them DvP. Members and bonds are skewed; half the traders are drawn evenly
and half from a busy few. 512 MB is swept before each step, since a real validator's caches are cold after two seconds. It counts
the process's CPU time, on a real disk, without signatures. The machine was a shared 32-core Xeon. Each figure is the range of three
runs, with the variants running side by side.

## Positions

The flat tables chosen here have since given way to packed pages: see [cost.md](cost.md).

The losers are small edits of `f68c1e0`, named in the table.

| | Execute, µs a transfer | Checkpoints, µs a transfer | Live heap, MB |
|---|---|---|---|
| Go maps with 16-byte keys (`narrowLimit = 0`, no `prefetch`) | 3.6–4.3 | 4.0–4.5 | 183–188 |
| A flat table for each member, 16 bytes a slot (no `prefetch`) | 2.3–2.8 | 0.7–0.9 | 93–96 |
| **The same, loading 256 instructions' slots together** | **2.0–2.5** | **0.6–1.0** | **94–101** |
| Loading the next cache line too | 1.9–2.4 | 0.7–0.9 | 94–95 |
| Checkpoints sorted by comparison instead of radix | 2.1–2.5 | 1.6–2.0 | 93–95 |

Finalizing (the store, the ref index) adds 0.3–0.4 µs, so a transfer costs about 3.1 µs in all. The second cache line was a wrong
guess: the gain is within the noise, so it was left out. In a profile, SHA-256 is now about a quarter of execution.

A slot's key packs the account's number with the asset's index, which works up to 2^44. Larger numbers go to a Go map, and cost
what the first row says. Accounts were not registered then ([they are now](accounts.md)): that would add a million entries and two more cache misses to each transfer,
and a mistyped number still lands with the member that was meant.

## Speculation

Blocks run before they are final. Keeping each block's changes in an overlay would visit every position twice, two seconds apart,
and so miss the cache twice. Forks are rare, so the ledger changes in place and keeps an undo log. This was reasoned, not measured.
The same log gives queries their final positions and lets a checkpoint be written while blocks go on, without a second copy.

## On the desks' path

A block is now executed between its validation and its closing block, so desks wait for it. `-bench CriticalPath -cpu 1`, with cold caches and 6,000 transfers, in one run:

| Execute, with the tree | Undo it and execute a sibling | Finalize, with the sync | An empty block: execute | finalize |
|---|---|---|---|---|
| 16 ms | 25 ms | 1.8 ms | 0.04 ms | 0.4 ms |

The profile is flat: about a third is positions, a quarter parsing and looking up refs, and a fifth the tree. Halving it would take threads, to save 8 ms of a wait of
2,400, so we left it. An empty block keeps its sync, because a node's final height must never go down, even across a power cut. Blocks that become final together share one.

## Matching and the other kinds

They were there from the first commit, so there is no "before". A plain transfer pays for them with one `switch`, a look at its
members' standing, and one look at the expiry tree for each block. At `d39ffb3`:

| | Execute | Finalize | Checkpoints | Live heap, MB |
|---|---|---|---|---|
| DvP with two signatures | 2.0–2.2 | 0.3 | 0.6–0.7 | 95–96 |
| The same, while 100,000 instructions wait | 2.3 | 0.4 | 1.0 | 143–148 |
| Every DvP as two sides, a block apart | 6.6–7.0 | 0.7–0.8 | 0.8–0.9 | 109–111 |

So a matched trade costs about 10 µs more than one signed by both, and a waiting instruction about 500 bytes. Three copy-on-write
B-trees make forks and checkpoints trivial, but they are the place to look if most traffic comes to be matched. Cheaper comparison
functions made no measurable difference.

## One B-tree

Open trades were in the ledger's own B+ tree, and payouts and postdated refs in google/btree. We measured both in both places, on one core of a busy machine, three runs each.

| | google/btree | Our own |
|---|---|---|
| Moving one of a million keys of seven words, as in the queue of short trades | 3.4–5.5 µs | 2.0–3.4 µs |
| A block of 6,000 transfers of a bond with 500,000 holders, after a coupon's record time | 30–34 ms | 17–25 ms |
| Executing and undoing 20,000 postdated transfers | 68–94 ms | 45–61 ms |
| `BenchmarkCoupon`, which hardly uses a tree | 82–100 ms | 72–82 ms |

Our own stays. Its keys are plain words, so it compares them without a call. The last row shows the noise, which is about a sixth. The first three were throwaway benchmarks, and the first is the tree alone.
The price is 270 lines to maintain, which a test compares with maps through forks.

## Old receipts

In a ten-validator run, a node that served desks spent 8.5% of its CPU rebuilding old blocks' trees, because a retry needs its
first receipt. The guess had been that retries come at once, while their block is in memory. The store now keeps the root of each
64 leaves, 3 KB a block, and a retry reads one group: 0.22 ms against 4.2–4.4 ms (`-bench OldReceipt`; the old way ends at `8bdc629`).

## Trades that stay open

On 2,000 validators, relays with half a core each could not drain a [backlog](backlog.md) in which three rows in ten were dated, waiting or matched. Executing was 31% of their time.
Their profiles were mostly cache misses: hashing took a tenth of execution there, and the register's seven B-trees a third.

**How it was measured.** We recorded 150 s of that traffic on four relays: `tidelab workload --accounts 1000000 --bonds 50000 --lifecycle 0.3`, with the bursts of the schedule `sleepers`, 733,000 rows in all.
`BenchmarkRecorded` executes the chain in a bench's `--data` directory again, with the caches swept before each block, and fails if any result differs. So every change below leaves results and checkpoints the same bytes.

    GOGC=50 go test ./internal/ledgernode/replica -run - -bench Recorded -cpu 1 -benchtime 1x -recorded DIRECTORY

| For each row; three runs, side by side on a busy machine | `c729de6` | After |
|---|---|---|
| Blocks of transfers | 4.7–5.6 µs | 3.7–4.1 µs |
| Closing blocks | 2.5–2.9 µs | 1.3–1.4 µs |
| Finalizing | 0.3–0.4 µs | 0.3–0.4 µs |
| Allocated | 1,730 bytes | 950 bytes |
| Live heap at the end | 57.1 MB | 57.5 MB |

**That is two-thirds of what it was, and we had aimed at a third.** A third would be less than a plain transfer costs, and that is 3.6 µs as before. The more trades are open, the greater the gain. These are one run each:

| | `c729de6` | After |
|---|---|---|
| `BenchmarkBacklog`, 43,000 open: 19,000 rows, and their closing block | 96 and 58 ms | 57 and 27 ms |
| `BenchmarkBesideAMillion`, a little short of cash: median block of transfers, and closing block | 60 and 252 ms | 29 and 117 ms |
| The same when all fall due: worst closing block | 1,119 ms | 494 ms |
| A million open trades: live heap | 750–870 MB | 560–630 MB |
| Restoring them | 8–12 s | 3.1–3.7 s |
| `BenchmarkFullBlock`, with surcharges: plain transfers | 113 ms | 100 ms |
| trades that stay open, and `HOLD`s | 147–273 ms | 48–81 ms |
| `CANCEL`s | 288 ms | 61 ms |

So no kind of full block now takes longer than one of plain transfers. The surcharges could fall by a fifth or so. We left them, since they also bound what the closing block has to do.

**What we changed.** Every index was a copy-on-write tree, so that any block could be undone or read. But they are read in different ways.

- *Only execution reads the timetable, the short trades and the unmatched ones.* They now change in place, and a block keeps a list of what it replaced.
- *Desks look trades up by ref and by member.* Those two indexes now only suggest numbers, which each version checks against its own trades. They are shared, and are never told of an ending. The price is a
  pass over all open trades whenever about as many have come or gone, which falls on one block.
- *The trees are our own,* with keys of plain words. The library's calls a function for each comparison, and its nodes are three allocations apart. Matching compares the terms themselves, and no longer hashes them.
- *A trade that settles at once stays on the stack,* and one that is tried again is not parsed again.

Those took a row from 7.5 to 6.1 µs, with warm caches. The rest came from prefetching for netting and for the refs, from sizing lists beforehand, and from one surprise: Go checks a pointer to an array for nil by reading
its first byte, so reaching a page of positions cost a second cache miss at the start of its slab.

Outside execution, the API now parses only the leaves that someone waits for, and an old block's record is read once for a receipt, where it was read again for each batch. We did not measure those two apart.

**Not done.**

| Option | What we found | Why not |
|---|---|---|
| Huge pages for the whole heap (`madvise`) | 11% and 24% less, in two noisy pairs of runs | The heap then grows in steps of 2 MB and is given back less readily. It is the operator's choice, in the kernel's settings. |
| Prefetching the cash leg's page too | 39% of cash legs are in another page than the bond, since busy accounts hold many | Those accounts' pages tend to be in the cache. We estimate 2%, for twice the searches. |
| Salts from a stream cipher | Making them is 2% of the profile | It would change a format. |
| Writing a checkpoint in one pass over the pages, and spelling accounts in order | 47 to 39 ms for a million positions with warm caches, but only 3% in the recorded run | It took 40 more lines. |
| Varints without a branch, on top of that | 44 ms, so slower | |
| [Our own batch equation](desk-signatures.md) for desks' signatures | They now cost several times what execution does, and it would save a quarter of that | Not then. We put it back later, when desks were shown to notice. |

What is left is flat: hashing is a sixth, the positions a fifth, and parsing a thirteenth.
