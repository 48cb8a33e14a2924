# Bug 56: batches with an unknown key starved all honest checks

**Found by.** The review of the mempool.

**How it showed.** One relay with 1% of stake and no member's key sent batches of forgeries, each ending with a key version that doesn't exist. Other relays checked nothing else,
so a transfer got into a block only when its own batcher proposed. Nobody was banned.

**Cause.** An unknown key may only mean that the checker is behind, so such a batch was dropped without blame, and that freed its sender's room at once.
Checks go in the order of the senders that a batch claims, and one short forgery for each member ranks first.

**Fix.** Keys change only with a final block. So a relay whose batch fails is barred until the next one: its unchecked batches are dropped, and no more are taken unless a block names them.
That covers two siblings. A banned relay's waiting forgeries were all still checked. And a candidate that named such batches had them fetched and checked again at every try, ahead of the rest.

The first fix let a liar get honest blocks refused. It sent the proposer a batch that the others had long held, behind one that fails. The canvass listed it as present, and then it was dropped.
So a canvass lists only checked batches, and a batch that another relay offers is kept. If that one fails too, whoever offered it is barred. The offers are remembered until the next canvass, since a liar could otherwise end this one early and have the batch dropped after all.

**Cost.** A proposer that is behind with its checks gets longer offers. A relay that is a block behind, just as a member first uses a new key, drops that batcher's batches until it has the block. It gets them again from an announcement, or when a block names them.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestBatchesWithAnUnknownKeyDoNotStarveTheChecksOfOthers`, `TestACandidateWithAnUnknownKeyIsCheckedOnceForEachFinalBlock`, `TestABannedRelaysWaitingForgeriesAreNotChecked`, `TestAFailedBatchTakesNoneWithItThatTheProposerOwes`, `TestAProposerGetsWhatEachRelayHoldsThoughALiarOffersItFirst`.
