# Bug 11: the guide to a bad upgrade deleted the archives

**Found by.** The review of the desks' and operators' commands.

**How it showed.** The guide said to remove `ledger/` on each ledger node that had halted. Those may be all the archives, and what the relays had pruned was then gone for good. The steps for an alarm and for restoring a backup had the same flaw.

**Cause.** `ledger/` holds both the positions, which have to go, and the blocks, which are sound. The rehearsal ran on four archives, so the history came back from the others.

**Fix.** [One procedure](../../docs/recovery.md#starting-a-ledger-afresh) moves only the checkpoints, the ref log and the alarm aside. A restore moves the old directories aside, and takes single files from a backup. The rehearsal runs the commands that it reads from the guide, on the only archive of a network whose other relays lack the old blocks.

**Test.** `TestAnArchiveKeepsItsHistoryThroughABadUpgrade`
