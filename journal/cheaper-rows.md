# Cheaper rows

**The problem.** A ledger node took 14 µs a row on the standard deployment, against a target of 10, and executing at the slowest tenth of the nodes is on every receipt's path. In profiles from there, the Ledger lane had 32% of its time, the outcomes' tree 8%, signatures 11%, opening envelopes 11% and checkpoints 6%.

**The answer.** Replaying on one core now takes 29% less, and executing 31% less. **That is not the half that we wanted.** No function had over 8%, and each gain below is small.

## The whole

`2adf9fcb` and `6d5501e3` in turn, three runs each, on 32 cores of an AMD EPYC VM without AVX-512. The replays are of [the same workload as before](serial-lane.md), in which a row is 1.24 instructions. Each run had the replays on eight cores and the two networks on the rest, all at once.
The host took 386 s from the third run of the new build, and 21 s from that of the old. The new one's peak day then had 2,928 late rows, and a p99 of 9.4 s. No answer was wrong in any run.

| | Before | After | Roofline | Wanted |
|---|---|---|---|---|
| `BenchmarkRecorded`, µs an instruction: executing with the tree | 5.12, 4.34, 3.65 | 2.72, 3.01, 3.10 | 1.7 | |
| Opening envelopes | 0.99, 1.02, 0.90 | 0.66, 0.59, 0.74 | 0.4 | |
| Signatures, which we didn't change | 0.68, 0.76, 0.64 | 0.68, 0.65, 0.77 | 0.35 | |
| Checkpoints and upkeep | 2.30, 1.24, 1.15 | 1.15, 0.96, 1.20 | 0.05 | |
| **All, with storing and finalizing** | **9.8, 7.6, 6.6** | **5.4, 5.4, 6.0** | 2.6 | |
| `BenchmarkRecordedInLanes`, thousands a second on eight cores | 250, 247, 277 | **320, 336, 311** | 900 | 400 |
| The peak day's first 50 s on 16 equal validators: a ledger node's cores | 0.411, 0.332, 0.319 | 0.286, 0.291, 0.315 | | |
| Its p99, s | 3.36, 3.06, 3.00 | 2.86, 3.04, 9.36 | | |
| 3,000 rows a second on 24 equal validators: a ledger node's µs a row | 44, 37, 35 | **32, 33, 39** | | 18 |

The rooflines are [the earlier ones](hot-path.md#what-is-left), and that of the lane is 1.1 µs. In those networks every relay is a batcher, and serves 8 to 12 times as many desks as one of 198 does. In a profile of such a node at 3,000 a second, desks' connections and the wakings that they cause were half of the time.

## What each change gained

On a crowded Xeon the same build varied by a quarter from minute to minute. So two builds **shared one core at the same time,** which leaves about 2% of noise. They replayed 1.36 million instructions of a peak day, without signatures. Each figure is from two to four such pairs.

| Change | Executing | All |
|---|---|---|
| Huge pages | 15 to 18% | 11 to 14% |
| Two SHA-256 at once | 4 to 5% | 4 to 5% |
| A matched side is built in place, and its dates and keys are not worked out again. A checkpoint sorts by member, and packs in one buffer | 1 to 3% | 1 to 3% |
| A parser for plain trades that keeps its place in a register: 78 ns against 190 in a hot loop | By the profile, 3% | With the row above, 4 to 6% |
| Members by a table and not a hash, a cell found once for its read and its write, and the ends of members' lists fetched ahead | 2% | 1% |
| Finalizing no longer reads every body for cosigners' refs | | By the profile, 0.6% |

**Huge pages** had been [taken out](bugs/bug-631-a-starting-ledger-node-cleared-4-gib.md), since Go cleared all of the 4 GiB that were allocated to mark them. Now they are marked in slabs of 8 MiB. Fresh memory costs about 2 ms a megabyte in these VMs, with huge pages or without, and a returning node's profile has three times as much `memclr` as before. That has only moved there: loading the peak day's checkpoint took 0.59 to 0.74 s of a core with them and 0.81 to 0.92 without, in four runs each, and 20 MB more.

**Hashing in pairs** had been [taken out for gaining 1 to 2%](serial-lane.md#hashing-in-pairs-built-and-taken-out) of a node that served many desks. At full size the queue's hashing was 8.3%, so it is back, unchanged.

## Returns

- **A relay that has been away for 12 s no longer replays a peak's stored blocks as it opens.** It skipped to a peer's checkpoint just afterwards, so that was waste, beside its neighbours' live blocks. Loading alone takes 0.7 s of a core, and opening took 1.2 to 3.5 s at full size. We have no pair of runs for this alone. It led to [bug 1070](bugs/bug-1070-put-off-blocks-hid-a-fork.md).
  The simulator's blocks are too small to be put off. With the limit at zero and no absence needed, and its judge counting such blocks as kept, 230 seeds broke no promise. Nor did 600 more in a model-run review, which added `TestABlackStartLosesNothingThoughEveryRelayPutsItsBlocksOff`. A quick restart still comes up where it stopped.
- **A node that has only fallen behind keeps its priority.** With 400 ms blocks, logs showed a live node entering catching up again and again, for up to 5 s each time, where its jobs had the background's. The gain is argued.
- The origin's checkpoint is cut with the first block, and not eight heights later. We could measure no gain.

## What failed, and what we had wrong

| Tried | Result |
|---|---|
| The same replay on a ledger of 720 accounts, which fits in the cache | **No quicker.** We had blamed the positions' misses. Stepping through a block showed about 9,000 machine instructions and 220 calls for each of ours, over 87 KB of code |
| [Each step of prefetching in a loop of its own](tried/prefetch-in-loops.patch), so that less code is hot at once | None, on either ledger |
| [Asking for all of a turn's memory in one call](tried/prefetch-list.patch) | 2% of executing, which is the noise |
| No prefetching of the ends of the leaves and the undo log | 5% worse. Writes that miss are what a copy waits for |
| Strides of 8, other distances between the steps, sparser small maps | None |
| Building with a profile, again | 3 to 4% |
| Parsing into a small record as a batch arrives (computed) | 5% of executing once the parser was quick, and nothing in all |

## What is left

- Of 3.5 µs in the lane on that Xeon, matched sides take 1.05, plain transfers 0.55, asking for memory 0.75, refs 0.4 and parsing with the refs' keys 0.33. To halve that takes a second way through the rules for plain trades, with fixed records. We would not write the rules twice.
- On eight cores the lane also hashes the opening books, and makes the first checkpoint while those are saved. That is a tenth of so short a replay.
- **The deep book is as it was:** 1,700 MB live, against 1,400. Records take 350 MB, positions 350, B-trees 320, sums 235, accounts 120 and indexes by ref and member 70. No one of them can give more than about 60.
