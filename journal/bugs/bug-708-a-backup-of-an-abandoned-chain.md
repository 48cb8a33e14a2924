# Bug 708: an archive that was restored from an abandoned chain confirmed its transfers

**How it showed.** An independent model-run test of the operator's tools found it. After a resolved fork, an archive was restored from a backup of the other chain. It skipped to a checkpoint, filled the gap, and was `healthy`. It gave a receipt for a transfer that had never settled on the kept chain, and called one unknown that had.

**The cause.** Only the next block shows that a ledger is of this chain, and a skip didn't wait for that. Later, a repaired block was compared with its parent only if that was a repaired one too.

**The fix.** A ledger that opens at or below `forks_resolved_to` skips nothing until one block has followed it. And the block below a gap is now always compared with its child. If that child is certain and disowns it, the store fails, and doesn't open again. A child that may be forged only keeps it a gap.

**The cost.** Such a ledger waits for as long as no peer has its next block, even if it is of the kept chain. See [bug 725](bug-725-an-archive-waits-beside-its-bucket.md).

**What remains.** A node without that setting serves the other chain's blocks until its gap is filled, while an archive says `repairing`. To withhold all blocks below any gap would hide what may be the only copies, for good if the gap can't be filled. `TestALogOfAnotherChainIsNotServedWhileTheGapAboveItLasts` is expected to fail. Nor is a gap looked at again that an earlier build has closed.

`TestALedgerFromBeforeAResolvedForkSkipsNothingUntilABlockHasFollowedIt`, `TestALogOfAnotherChainStopsTheStoreForGood`, `TestAForgedRepairDoesNotStopAStoreWhoseLogIsSound`.
