# Bug 1970: after a restart, `bucket check` fails for a volume whose end was given up

**Open.** Found by an independent model-run test of the operators' tools. Release 0.3 has it too.

**How it shows.** The archive is healthy, and a restore works. But the check calls that volume damaged, and says that it is of a chain that was given up, until the kept chain has filled it anew. That can take 4,096 heights.

**Cause.** The archive keeps the first such volume, since it may begin with kept blocks. The check can only pass or fail a volume whole.

**No fix has been tried.** To pass over it would leave its kept blocks unchecked. It should be checked up to the restart's common height.

**Test.** `TestABucketPassesItsCheckJustAfterARestart` is expected to fail.
