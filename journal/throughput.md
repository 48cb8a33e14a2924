# What limits the rate

*Partly superseded by [batchers](batchers.md) and [floods](floods.md): offers to batchers are gone, and members now share blocks by weight.*

[The runs](#the-runs) are at the end. At 50,000/s on 16 validators a relay takes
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

## The runs

These had 16 validators on 32 cores, [set up as the documents say](performance/one-machine.md#the-highest-rate).
At 50,000/s for a minute, the baseline and `d84191e` ran in turn, three times each:

| Commit | Settled a second | p99 | Worst | Unanswered, of 3 million | Median wait in each quarter of the run | CPU taken by the host |
|---|---|---|---|---|---|---|
| `baseline` (`e26da0c`) | 38,438 | never | never | 627,438 | 4.0, 6.4, 8.1, 6.7 | 3% |
| | 39,557 | never | never | 559,763 | 3.7, 5.5, 7.3, 6.4 | under 1% |
| | 39,030 | never | never | 592,436 | 3.6, 5.3, 7.1, 7.4 | about 1% |
| `d84191e` | 48,774 | 4.49 | 4.76 | 0 | 3.5, 3.6, 3.6, 3.6 | under 1% |
| | 48,774 | 4.49 | 4.80 | 0 | 3.6, 3.5, 3.6, 3.5 | under 1% |
| | 48,774 | 4.49 | 4.66 | 0 | 3.6, 3.6, 3.6, 3.5 | under 1% |

`d84191e` holds 50,000/s level for the minute, with 1.7 to 1.8 cores and about 660 MB at a relay. The baseline doesn't: a fifth of
the rows had no answer 30 s after the load ended. One run at `ad89b72`, on 30 cores of a shared machine, held it too: p99 4.57 s, worst 5.09 s.

Other rates, on commits between those two, one run each:

| Commit | Offered a second | Settled a second | p99 | Worst | Median wait in each quarter of the run | CPU taken by the host, sampled |
|---|---|---|---|---|---|---|
| `bd4ceb6` | 40,000 for 30 s | 38,993 | 4.44 | 4.59 | 3.6, 3.5, 3.5, 3.5 | 3% |
| `bd4ceb6` | 50,000 for 30 s | 48,744 | 5.09 | 5.83 | 3.6, 4.2, 3.8, 3.6 | 11% |
| `bd4ceb6` | 65,000 for 30 s | 29% of rows never answered | | | 4.7, 10.7, 43.3, never | 17% |
| `e0a9f4e` | 52,000 for 60 s | 50,693 | **15.07** | 17.74 | 4.3, 6.6, 9.7, 11.6 | 14 to 19% |
| `e0a9f4e` | 62,000 for 60 s | 60,478 | 7.19 | 9.18 | 3.7, 3.7, 4.4, 5.4 | 1 to 5% |

With the machine nearly to itself it took 62,000/s for a minute with no wait over 10 s, but the wait was rising, so that is just
past its limit. With a sixth of the CPU taken away, 52,000/s was too much, so there is little to spare
at 50,000/s. No rate above it has been shown level, and it has not been run for longer than a minute.
