# Executing blocks cheaply

*Partly superseded by [roles](roles.md): only relays and observers execute now. How they do it is unchanged.*

Every validator executes every transfer and holds every position, so this sets the floor of its cost. The aim for a whole validator
is 0.02 core and 150 MB at 3,000 transfers a second: under 7 µs a transfer, network included.

## How it was measured

`GOGC=25 go test ./internal/validator/replica -run - -bench Blocks -cpu 1 -benchtime 128x`: a million accounts with three positions each,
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

## Old receipts

In a ten-validator run, a node that served desks spent 8.5% of its CPU rebuilding old blocks' trees, because a retry needs its
first receipt. The guess had been that retries come at once, while their block is in memory. The store now keeps the root of each
64 leaves, 3 KB a block, and a retry reads one group: 0.22 ms against 4.2–4.4 ms (`-bench OldReceipt`; the old way ends at `8bdc629`).
