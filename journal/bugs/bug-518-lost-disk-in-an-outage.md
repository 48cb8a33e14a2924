# Bug 518: one lost disk in an outage stops the chain

**Found by** an independent model-run check of the promises.

**How it shows.** If the quorum needs a validator that has just lost its disk, the chain stalls, even with 72% of stake connected. That validator may not vote until the chain has moved on.

**Cause.** It may have voted for a block that only absent and malicious stake has seen. [No rule can let it vote safely on every table](../limit-lost-records.md#fewer-records-beside-an-outage), so the promise of 10 s gives way to the promise that nothing is reversed.

**What is mended.** The status had blamed only offline stake. Each relay that hears from such a validator now names it, and the remedy.

**The way out.** [A restart](../restart.md) ends the stall, and the status says so. The other 66% sign Halt, so it is safe while under 32.7% lies. It never ends by itself. `TestARestartEndsTheStallForANeededValidatorsLostDisk`.

**Not built.** The table on which it was found, 28, 22, 22, 22 and 6, is so lumpy that any two quorums share two validators beside the last, and there it could vote safely. To know that of a table takes a search through its subsets, and it is not so of one with many small stakes.

**Test.** `TestAStallForWantOfASigningRecordIsBlamedOnItAndEndsWhenStakeReturns`. `TestTransfersGoOnThoughANeededValidatorLosesItsDiskInAnOutage` is expected to fail.
