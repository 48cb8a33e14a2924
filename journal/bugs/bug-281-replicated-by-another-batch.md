# Bug 281: a restarted relay could call a submission replicated that only it held

**Found by.** Reading what a restart does to lanes.

**How it showed.** In a stall, a relay restarted and filled a slot again before its peers had told it what they held. They refused the new batch, and yet its desk was told "replicated". Nothing was lost, since a desk sends again when its stream breaks.

**Cause.** Peers answered an announcement by slot, and they had that slot.

**Fix.** An announcement names by digest the batches that are not yet replicated, and only those are acknowledged. The second batch still waits one block more, until the first has freed the lane.

**Test.** `TestAnotherBatchInTheSameSlotDoesNotMakeOneReplicated`
