# Bug 703: a network that was restored from its backups stalled for good

**How it showed.** An independent model-run test of the operator's tools found it. Four validators were backed up, restored and overridden by the manual. The chain stayed at "no quorum of ledger nodes".

**The cause.** A ledger's last block is proven by its child, on which the chain must go on. The ledger has only that child's header. Its certificates and its list of batches are in the relays' signing records, which the backups left out.

**What failed.** The manual had the record saved in a file of its own, `signing.tar`. That helped only if the chain never moved after the backup.

**The fix.** With each final block, a ledger node writes the blocks of its proof to its log, under the same sync. Their batches are on the disks of the ledger nodes that vouched for them. If its validator doesn't show it such a block after a start, it hands the block over, and the validator checks it as it would a peer's.

A file of its own would have cost a second sync before every receipt. A new kind of record would have stopped release 0.2 from opening the log, and so an operator from going back after a bad upgrade. So the record has the number of a segment's table, which that release passes over.

**The cost.** Each block's header, lists and two certificates are written twice. A ledger that is catching up, or an observer's, has only the child's header.

`TestARestoredNetworkGoesOnFromItsLedgersAlone`, `TestTheLastBlocksChildOutlastsPowerCutsAndNewSegments`.
