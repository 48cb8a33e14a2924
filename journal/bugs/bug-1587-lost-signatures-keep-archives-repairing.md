# Bug 1587: archives stay `repairing` for good if every copy of a block's signatures is lost

**Found by** an independent model-run test of recovery.

**How it showed.** Every ledger was lost while the bucket had some blocks without desks' signatures. After the restore and the restart, every archive was `repairing`, and the bucket took no later volume. The fix for bug 1487 makes that window short, but a backup of an archive that was `repairing` leads there too.

**Cause.** An archive waits for a peer to give it the signatures, and nothing can tell it that none has them.

**Open.** An archive must not give up by itself, since the last copy may be on a retired one that its operator stops once the others are healthy. So the operators must declare the loss, and volumes must be able to record it. That takes a new command and a change of format.

**Tried, and undone.** We let an archive pack a block without signatures if that is below a restart's base and the bucket has no volume for it, and let readers take such a volume. The test below then passed. But once those blocks had left the disk, the archive's list of what it lacks was empty. So it would have reported itself whole, and it took no signatures from a peer that turned up with them. That peer's operator would then delete the only copy. Release 0.3 also takes such a volume for a damaged one, by its code. An archive that stays `repairing` loses nothing, so we kept that.

**Tests.** `TestTheBucketGoesOnAfterARestartThoughSomeSignaturesAreLostForGood` is expected to fail. It shows the bucket's half, and will need the declaration once there is one.
