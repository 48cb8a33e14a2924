# Bug 42: `/health` said 200 while nothing settled, and the documented container lacked a port

**Found by.** The review of the desks' and operators' commands.

**How it showed.** With port 7403 out of reach, as the Containerfile's command left it, no transfer confirmed. The height rose, and both `/health` pages answered 200 with `emergency`.

**Cause.** The condition came from consensus alone, to which a height that ends in an empty block is progress.

**Fix.** The command publishes 7403. A ledger node tells its validator when those that it reaches hold too little stake for a Check certificate, and both then call themselves stalled. So does any node, leaves and observers too, from 6 s after an empty emergency block until a block of another kind is final.

**Cost.** The link's Progress has one more byte.

**Test.** `TestHealthFailsWhileLedgerNodesCannotReachEachOther`, `TestAChainThatMovesOnlyByEmptyBlocksCountsAsStalled`, `TestTheContainersCommandPublishesEveryPortThatItExposes`
