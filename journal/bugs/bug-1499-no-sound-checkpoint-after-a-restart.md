# Bug 1499: after a restart the bucket could lack a sound checkpoint

**Found by** an independent model-run test of recovery.

**How it showed.** A restart gave up all three of the bucket's checkpoints. 300 heights later the archive had added none, and a restore failed on a relay without `opening.state`.

**Cause.** The keeper took a name near its own height for a recent checkpoint, without reading it.

**Fix.** It relies only on a checkpoint that it has read. Adding one removes those that were given up.

**Cost.** One more request for each checkpoint that another archive has added.

**Tests.** `TestAfterARestartTheBucketSoonHasACheckpointOfTheKeptChain`.
