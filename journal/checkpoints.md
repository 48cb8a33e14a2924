# Committing to the state

*Superseded by [checkpoint-log](checkpoint-log.md), but for the running hash. The ref log now has [a bound](ref-window.md), and positions have [a proof](statements.md).*

A validator with an empty disk must fetch three million positions and every ref ever used from peers that it can't trust. So a
header has to commit to them. The workload and machine are those of [execution.md](execution.md).

- **A Merkle tree over the positions, updated for each block,** rehashes a path of some 20 nodes for each of 18,000 changes, and needs
  at least 32 bytes more for each position. That is more than all of execution, in time and in memory. It was not built.
- **Hashing the whole state for each block** costs what a checkpoint does: 250 to 380 ms.
- **A running hash, and a checkpoint every 64 heights that enters the header 32 heights later,** costs 0.6–1.0 µs a transfer. It was
  chosen. The price is that a single position has no proof: a statement of positions is one node's word.

Every relay takes the checkpoint at the same height, and several may share a core. Writing was first paced, with a pause after each page, which took a
goroutine, a clock and a way to hurry or abandon it. Now it is one plain job, and each relay starts it a random number of heights later, in [one of a few turns](relay-cpu.md#what-we-kept-at-first).
Execution is held up only while one member's book is copied.

The root falls due at a fixed height, whether or not the checkpoint's block is final by then. Waiting for finality there would let a
run of unsealed heights stop the chain for good. So a checkpoint that has not been saved by then is hashed from the
speculative state, and written later. `TestCheckpointsFallDueWhileNothingIsFinal` covers it.

## Starting up

`-bench Open -benchtime 3x`, CPU time, three runs at `d39ffb3`:

| | |
|---|---|
| From the opening positions | 0.25–0.32 s |
| From a checkpoint and 63 blocks, about the worst case | 1.5–1.6 s |

The aim was under a second, which the worst case missed. Since every other height became an empty one, the same interval holds half the transfers, and the worst
case takes 0.9 to 1.1 s. That doubles the cost of checkpoints, to about 0.005 core, but only relays pay it now, and a [quick return](catching-up.md) is worth more.

## What is not solved

The ref log is never pruned. A manifest used to list all its pieces, which would have outgrown a message in about three weeks at 3,000
transfers a second; it now lists the newest 64. [cost.md](cost.md) says what bounding the log itself would take.
