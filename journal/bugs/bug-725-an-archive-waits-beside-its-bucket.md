# Bug 725: a restored archive waits for a block that its own bucket has

**How it showed.** An independent model-run test of the fix of bug 708, which caused it. The only archive was restored from a sound backup below `forks_resolved_to`. Relays had pruned its next block, so it stayed `catching_up`, and only its log said why.

**The cause.** Catching up asks only peers, and neither the node's bucket nor its `ledger/backup`.

**The fix.** `/health` now says why it waits, and to move the directory aside. It then starts from its bucket as a new archive does.

**What remains.** The wait. To let an archive with a bucket skip would bring bug 708's false receipts back for it, so we kept the rule. Reading that block from the bucket was not built.

**The cost.** None.

`TestALedgerFromBeforeAResolvedForkTakesItsNextBlockFromItsOwnCopy` shows the wait with `ledger/backup`, and is expected to fail.
