# Bug 703: a network that was restored from its backups stalled for good

**How it showed.** An independent model-run test of the operator's tools found it. Four validators were backed up, restored and overridden by the manual. The chain stayed at "no quorum of ledger nodes".

**The cause.** A ledger's last block is proven by its child, on which the chain must go on. The ledger has only that child's header. Its certificates and its list of batches are in the relays' signing records, which the backups left out.

**The fix.** The manual now has the record saved in a file of its own. A restore leaves it out as before. It is put back only with an override, which already accepts that votes are forgotten. The same four processes then went on, in three runs of three.

**What remains.** If every relay's record is lost with no such copy of the very last block, the chain can't go on. The header is not enough, as [bug 441](bug-441-way-back-from-a-fork.md) found in the simulator. To mend that, a ledger node would have to store the child with each final block and hand it to its validator, which changes both its files and the link. That was not built.

**The cost.** One more small file in a backup.

`TestARestoredNetworkGoesOnWithTheCopiesOfItsSigningRecords`. Without the copies, `TestARestoredNetworkGoesOnFromItsLedgersAlone` is expected to fail.
