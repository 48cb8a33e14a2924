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
