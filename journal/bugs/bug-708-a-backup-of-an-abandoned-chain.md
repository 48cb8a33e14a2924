# Bug 708: an archive that was restored from an abandoned chain confirmed its transfers

**How it showed.** An independent model-run test of the operator's tools found it. After a resolved fork, an archive was restored from a backup of the other chain. It skipped to a checkpoint, filled the gap, and was `healthy`. It gave a receipt for a transfer that had never settled on the kept chain, and called one unknown that had.

**The cause.** Only the next block shows that a ledger is of this chain, and a skip didn't wait for that. Later, a repaired block was compared with its parent only if that was a repaired one too.

**What failed.** A ledger that opened at or below `forks_resolved_to` skipped nothing until one block had followed it. That made [sound backups wait](bug-725-an-archive-waits-beside-its-bucket.md), and did nothing for a node without the setting. It served the other chain's blocks until the gap above them was filled. To withhold all blocks below any gap would have hidden what may be the only copies. The node lacked a fact: which blocks were kept.

**The fix.** A restart says that, and every node has it with the handovers. Before a ledger is opened, the last block before each gap and every checkpoint are compared with it, and [whatever is given up is set aside](../going-back.md). A store still compares the block below a gap with its child, and fails if that disowns it.

A backup has yet to hear of the restart. It answered nothing until it had reached a peer, but two such backups that reached only each other took that for a stall, and served their chain. So a relay without a signing record now serves no desk until it has seen the chain move.

**What remains.** A relay with a sound record that has been cut off since before the restart can't tell that from a stall, and gives its old receipts. So does a snapshot of a whole machine, unless its record is removed as the manual says. A desk that has the restart refuses them.

`TestARelayWithoutItsSigningRecordServesNoDeskInAStall`, `TestAnArchiveOfAChainThatWasGivenUpEndsWithTheKeptOneAlone`, `TestBlocksThatWereGivenUpAreNotServedFromBelowAGap`. The last replaces a test that asked a store to refuse such a block with nothing to go by.
