# Bug 85: one power cut or flipped bit made an archive replay the whole chain before it started

**Found by.** The review of storage.

**How it showed.** After a power cut in a snapshot sync, or one flipped bit in a remembered ref, an archive executed all its 322 blocks before it answered anything. For a year of chain that is six days.

**Cause.** With no usable checkpoint, opening the ledger replayed every stored block, without trying a peer. And an import relied on its staged pieces to finish after a crash, but never synced them.

**Fix.** The pieces are synced before the import changes anything. If a checkpoint had to be passed over, opening replays nothing when there are more than 18 checkpoint intervals to go. Otherwise the limit is 16,384 heights higher, since so many can become final at once: with one limit for both, a sound disk started below what it had announced, in seed 7200338.
Catching up then skips to a peer's checkpoint, or replays the node's own blocks if there is none. Meanwhile the node offers peers all the blocks in its store.

**Cost.** A snapshot sync syncs each piece. An observer can't skip to a checkpoint, so it still replays before it starts.

**Test.** `TestAnArchiveStartsInBoundedTime`, `TestANodeThatStartsFarBelowItsOwnBlocksReplaysThem`, `TestASoundDiskStartsWhereItStoppedHoweverOldItsCheckpoint`
