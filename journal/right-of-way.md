# Keeping the cores free for a block that has opened

**Not kept.** We tried five ways to hold other work back while a block executes, and none showed a gain.

## The problem

On the standard deployment, the peak day missed its p99 of 4.0 s only at returns. The closing block then waited for ledger nodes to execute. We sorted their times for one block of 45,000 rows by what else ran on the machine, at `da17a3ce`:

| Median milliseconds | Alone on two cores | Beside a live ledger node | Beside one that is away, or returns |
|---|---|---|---|
| In a peak, with 30% frozen | 232 | 359 | 263 |
| In a peak, as they thaw | 261 | 816 | 1,160 |

So execution itself was no slower. The machines were idle for over a quarter of each second, but full just after each opening. Execution was only 26% of a live ledger node's time, and the rest competed with it at the same priority.

## What we tried

| | |
|---|---|
| a | Check other relays' batches on a background thread while a block executes |
| b | Keep all of catching up in the background for 10 s, and not only its replays for 6 |
| c | Start none of a returning node's jobs from 125 ms before an opening until 625 ms after it |
| s | Serve no returning node in that time |
| e | Run the ledger node at a niceness of 0, and not 2 |

Each is one peak day of seed 55203, on the same machines, on top of `9d86191d`. The commit before this entry's removes the code.

| | p99 around the restart | Around the thaw | Worst wait | Last ledger node back from the restart |
|---|---|---|---|---|
| None | 3.77 s | 3.74 s | 4.61 s | 22.5 s |
| b, c and s | 3.84 s | 4.15 s | 5.04 s | 18.9 s |
| All five | 4.15 s | 3.56 s | 5.03 s | 27.5 s |

Runs of one build differ by about as much, so we did not try each alone. What decides a run is whether the return falls just after an opening. If it does, the block's execution meets the first second of the return: sockets that empty, handshakes, and a dozen leaves that start. None of that is a job of a ledger node, so none of it could be held.

What did help, between these two builds, was less work: see [the hot path](hot-path.md), [returns](checkpoint-log.md), [starts](starts.md) and [the client](tails.md).

## A mistake of ours

Two runs before these answered no row at all. Their desks had started while the network of the run before was still up, with the same keys. They saw its height, and then rightly took every relay of the new one to be behind. Give each run its own `--seed`.
