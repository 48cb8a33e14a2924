# Bug 89: after a parameter changed, a relay asked for no checkpoint, or an observer could not repair a block

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** After `checkpoint_interval` was raised to 4,096, a relay without the opening positions stayed at height 0 while its peers offered checkpoint 96. After `max_block_bytes` was cut to under a third, an observer gave up on every stream that brought a large old block.

**Cause.** Both judged the past by the present parameters.

**Fix.** A relay that can't go on by blocks asks for any checkpoint above its height that a peer offers. An observer's stream has room for the largest block that any epoch has allowed.

**Test.** `TestACheckpointIsFetchedAfterTheIntervalHasGrown`, `TestAStreamHasRoomForTheBlocksOfAnyEpochAndNoMore`
