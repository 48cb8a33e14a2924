# Bug 667: an archive's standby was ready without the history

**How it showed.** An independent model-run test of standbys restarted the only archive's first machine as soon as `tidewater_standby_ready` was 1. Old refs then got no receipt for a minute. One of storage suspected that such a standby stores each block twice, and it did.

**The cause.** The metric went by the newest height alone. And a standby follows by catching up, which leaves signatures out, so a repair fetched each block again.

**The fix.** The metric waits for the old blocks. An archive sends its own standby the batches as it has stored them.

A test of that fix found that with blocks of 250 ms a new standby never fetched an old block. Its sessions kept step with the repairs' look of each second, which was skipped during one. It now makes up for that look: `TestAStandbyMakesUpForALookThatFellInASession`.

**The cost.** The metric stays 0 while no node has some block. Such a standby still takes over.

`TestAnArchivesStandbyIsReadyOnlyWithTheHistory`, `TestAnArchivesStandbyStoresEachBlockOnce`.
