# Checkpoints as a log of changed rows

**The problem.** A checkpoint was the whole state, hashed and written every 32 s: 7.8 MB/s for 25 million positions, even when idle. So checkpoints had to be rare, and the newest that a block vouched for was 16 to 48 s old.
A relay that had been away for 25 s of the peak day could not use it. It replayed its own blocks since its last checkpoint, and then all that it had missed. On 2,000 validators replay was 23% of all ledger nodes' time during a return, and the last took 31 to 50 s.

**The roofline.** A transfer leaves a ref of 16 bytes and two or three changed positions of 9. That is about 40 bytes, against 90 in a block, and applying it takes four cache misses, against 4 µs or more to replay.

## The designs

Only the last was built. The others' figures are computed, but for the study's prototype.

| Design | Why not, or why |
|---|---|
| A Merkle tree over pages, writing the dirty ones | The prototype took 26 to 38 bytes a position. Half of the deep book's transfers touch cold positions, so each dirties a page of its own. A returning node would fetch pages, at over 100 bytes a transfer. Rows must lie in one order on every node, which a hash table's don't. |
| A base now and then, with committed changes between | Every node hashes 500 MB at one height. And a node that skips past a base which no block has vouched for yet can't work out its root. |
| A multiset hash | Five expansions of 2 KB for each transfer, and a piece can't be checked by itself. |
| **Changes, and a sweep twice their size, at each checkpoint** | No burst, and every piece is checked alone. It writes three times the changes, and a whole checkpoint is at most 1.5 times the state. |

Cheap checkpoints can be frequent, so the interval went from 32 to 8. The newest that is vouched for is then 4 to 12 s old.

**Sweeps are pieces of their own,** so that a return fetches 40 bytes a transfer and not 120. The price is that such a node's checkpoints aren't whole for a while. It keeps its last whole one, and a start advances from that by the changes.

**Positions count as changed if they were written,** even back to the same quantity. So the changes bring on a ledger that stopped anywhere between two checkpoints, with nothing to undo.

**A statement's proof still hashes a member's whole list.** A tree over groups of accounts would gain nothing on the peak day, when 8 s touch nearly every group, and would change every verifier. So long lists take turns, up to one checkpoint in 16.
This is the one cost that grows with the ledger: 1.25 million positions a checkpoint in the deep book, and none when idle. The largest members wait up to 132 s for a proof, where all waited up to 48.

**Sharing pieces loses redundancy.** Two checkpoints used to be two copies. Relays now scrub their pieces and fetch them again, and observers keep each twice.

## The deep book

`GOGC=50 go test ./internal/ledgernode/replica -run - -bench DeepBook -cpu 2 -benchtime 1x -heights 128`, and with `-accounts 500000 -open-trades 200000`. Each is one run at `fde2bcea`, on a busy Xeon VM.
It has no signatures, network or matched trades.

| | A tenth | 20 million positions, 2 million open trades | Must |
|---|---|---|---|
| Live memory | 253 MB | 1,949 MB | 2.5 GB with garbage, which may be an eighth more |
| Disk writes, idle and at 3,000 a second | 0.002 and 0.54 MB/s | 0.007 and 0.57 MB/s | 0.1 and 2 |
| A restart | 1.0 s | 8.0 s | 10 s |
| A whole checkpoint, and importing it | 67 MB, 1.1 s | 498 MB, 8.5 s | |
| Skipping 24 s: bytes for each transfer, and importing them | 40, 0.13 s | 42, 0.11 s | |
| A transfer's processor time, in blocks and in upkeep | 13.8 and 3.1 µs | 15.9 and 4.7 µs | 1.3 times; it is 1.22 |

Most of the time in blocks is the settlement clock's sweeps of short trades, which cost as much in both books. That flatters the ratio: upkeep alone is 1.5 times.

With five real validators on four cores, one returned on an empty disk in 22 s, by its opening positions and 297 MB of changes. `tidewater genesis` took 59 s for this book, from 76 with an earlier check of repeated lines.

## What each change gained

| Change | Before | After |
|---|---|---|
| Bringing the trades' queues on, in place of making them afresh: a skip in the deep book | 5.2 s | 0.13 s |
| Sorting the queues' keys before adding them: a restart | 12.1 s | 9.3 s |
| Decoding trades on two cores: a restart | 9.3 s | 8.5 s |
| Using one buffer for all members' lists: garbage, and upkeep, for each instruction of a recorded peak | 3,830 B, 2.7 µs | 1,860 B, 1.9 µs |

## What we had wrong

On 2,000 validators, the first run of this design had ledger nodes back after 12.6 s at the median, and the last after 30 s. The target is 15. These are what it and the next runs showed. Only the last mend has been measured since, on four validators.

- **A second skip was judged by how long the first had taken,** against an ideal replay. So nodes skipped once and replayed ten pairs. Changes are smaller than their blocks, so that rule now holds only for a whole checkpoint.
- **The lowest priority made an import of 0.4 s take many seconds.** It now runs at the usual one.
- **Four heights of grace were really 1.5 s,** since cutting began only once the block was final. Over a fifth of the cutting then held up execution. It now begins as the block is executed.
- **A day's books had lost their 13 s of grace too,** and were a third of all work as the night's backlog began. They now wait for the settlement clock. In the deep book they still take longer than their grace, so a block is probably a few seconds late once a day.
- **Saving was one job of 20 syncs.** On a slow disk the watchdog took that for a hang, and killed 37 ledger nodes. It is now steps of three pieces.

**What fell short.** An open trade still takes about 600 bytes, and the collector must scan a gigabyte, so memory misses the aim of 1.5 GB. Packed trades without pointers were not built.
