# What limits the rate

*Partly superseded by [batchers](batchers.md) and [floods](floods.md): offers to batchers are gone, and members now share blocks by weight.*

The runs are in [docs/performance/one-machine.md](../docs/performance/one-machine.md). At 50,000/s on 16 validators a relay takes
2.3 cores and a leaf 0.3, and the machine runs out of CPU before any one thread does. The pairs below are single runs, side by side
on a machine that was busy with other work, so only the comparison within a pair means anything.

## Relays collected garbage too often

`GOGC=25` suits a leaf, whose heap is positions without pointers. In a loaded relay's profile the collector took 17 to 24%, and
two fifths of the garbage came from checking signatures. Relays now keep Go's default (`50cec4c`).

| 4 validators, 25,000/s | Collector's share | Cores each | Median MB | p99 |
|---|---|---|---|---|
| `GOGC=25` | 17% | 1.44 | 196 | 4.83 s |
| `GOGC=100` (kept) | 5% | 1.20 | 308 | 4.49 s |

It costs a relay half as much memory again at that rate. Leaves are unchanged, and so is the median validator of a large network.
Both have since been given a slack in bytes instead ([cost.md](cost.md)).

## The backlog was unfair

Past the limit most rows were answered in 4 s while the rest fell ever further behind. We suspected one slow batcher, but it was
the client: a new parcel took any room in a node's window at once, while waiting ones were looked at every 25 ms. Now, while any
parcel has no node, new ones queue behind it, and each goes to one node instead of two (`e0a9f4e`). Otherwise nothing changes.

| 4 validators on 4 cores, 36,000/s for 20 s | p50 | p99 | Worst |
|---|---|---|---|
| Newest first | 4.69 s | 15.89 s | 16.77 s |
| Oldest first (kept) | 6.45 s | 8.81 s | 9.33 s |

## Small offers: not the problem we guessed

A relay checks each signature once in a batch, or else at its door or in an offer, where the lots are small and dearer. At 3,000/s
signatures were 47% of one relay's profile: 31% batches, 15% the door and under 5% offers. At 15,000/s another spent 17% on offers.
Gathering offers for 32 ms instead of 4 took the busiest relay from 0.498 to 0.484 core at 10,000/s, and from 0.235 to 0.230 at
3,000/s. That isn't worth a longer wait, and was not kept. At 300/s a relay took 0.09 to 0.12 core with no one cause: signatures 19%,
system calls 18%, votes' signatures 14%, the scheduler 11%.

## Not solved: far past the limit, the rate falls

Offered 24,000/s on 8 shared cores at `e0a9f4e`, 16 validators answered 15,000/s at first and then mostly 2,000 to 5,000/s. No answer was
wrong, but 58% of rows had none 30 s after the last. Leaves' CPU rises three or four times whenever the machine is full. The likely
cause is that starved relays look faulty to the client, which sends what they hold to leaves as well, where it is all checked again.
Sending no further copies while the client is short of room was tried once, in a run spoiled by other load, and was not kept.
[backlog.md](backlog.md) found the same after a stall, and says what the client does about it now.
