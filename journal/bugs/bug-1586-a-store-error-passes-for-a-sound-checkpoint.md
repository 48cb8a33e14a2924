# Bug 1586: a store's error made a given-up checkpoint count as sound

**Found by** an independent model-run test of the fix for bug 1499.

**How it showed.** After a restart had given up every checkpoint, the store answered two reads with 503. The archive added no checkpoint, and a restore failed as in bug 1499.

**Cause.** Any error but damage counted as sound.

**Fix.** A checkpoint counts only if it was read, and is either valid or sealed by validators whom this node doesn't know yet.

**Cost.** After a failed read an archive may add a checkpoint that was not needed.

**Tests.** `TestACheckpointThatTheStoreFailsToGiveIsNotReliedOn`.
