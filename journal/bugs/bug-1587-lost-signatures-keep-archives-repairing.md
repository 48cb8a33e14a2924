# Bug 1587: archives stay `repairing` for good if every copy of a block's signatures is lost

**Found by** an independent model-run test of recovery.

**How it showed.** Every ledger was lost while the bucket had some blocks without desks' signatures. After the restore and the restart, every archive was `repairing`, and the bucket took no later volume. The fix for bug 1487 makes that window short, but a backup of an archive that was `repairing` leads there too.

**Cause.** An archive waits for a peer to give it the signatures, and nothing can tell it that none has them.

**Open.** No fix has been tried. An archive must not give up by itself, since the last copy may be on a retired one that its operator stops once the others are healthy. So the operators must declare the loss, and volumes must be able to record it. That takes a new command and a change of format.

**Tests.** `TestTheBucketGoesOnAfterARestartThoughSomeSignaturesAreLostForGood` is expected to fail. It shows the bucket's half, and will need the declaration once there is one.
