# Traffic in a long stall

**The problem.** The outside check's `long-stall` sends 20 rows a second to 12 relays that have no quorum. Their traffic [tripled within three minutes](promises.md), and then fell.

We guessed that clients took their backlog to one relay after another. They don't. Each push listed every slot that waited, so it was longer than the last, until all 1,536 slots were full. The relays that seemed busy in turn were taking over from those whose lanes had filled.

Simulated, with that case's 18 validators and a stall of 150 s. One run each, in KB/s for all relays together:

| | 25 to 50 s into the stall | 125 to 150 s |
|---|---|---|
| Before | 127 | 231 |
| **A push lists only the last two intervals' slots** | 89 | 99 |
| And one cut for each interval in a stall | 75 | 83 |

The first change loses nothing: a batcher announces older slots itself, and a new link is told of them all. The second was not kept. The lanes then take minutes longer to fill, and memory grows for as long.

With either, one relay's share could still double, when a neighbour's lanes filled or a busy member moved to it. **So relays take nothing more after a minute of stall,** if any batch waits. Rows that come later wait at the desks, as they do once the lanes are full, and miss the first block. That block has the earlier ones, so the first receipt is no later.
