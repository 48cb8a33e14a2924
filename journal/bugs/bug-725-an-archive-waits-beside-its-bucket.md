# Bug 725: a restored archive waits for a block that its own bucket has

**How it showed.** An independent model-run test of the fix of bug 708, which caused it. The only archive was restored from a sound backup below `forks_resolved_to`. Relays had pruned its next block, so it stayed `catching_up`, and only its log said why.

**The cause.** Catching up asks only peers, and neither the node's bucket nor its `ledger/backup`.

**The fix.** The wait is gone with the setting, since a restart says which blocks are kept. A network that has resolved a fork the old way still has the setting, and nothing to say which. There, a ledger from below it that has to skip without having seen its next block stops, and its next start sets all its blocks aside. It then starts as a new node does, from its bucket if it has one.

**The cost.** A sound backup from before such a fork is set aside too, if no peer has its next block.

`TestALedgerFromBeforeAForkThatWasResolvedTheOldWayIsKeptOnlyIfABlockFollowsIt`.
