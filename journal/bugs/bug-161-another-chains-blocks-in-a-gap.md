# Bug 161: an archive filled its gap with another chain's blocks

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** A peer with a retired table's keys answered an archive's repairs first. The archive kept 20 forged blocks in place of the true ones, and was then `healthy`. The same happened with no attacker, if `ledger/backup` was from the side of a fork that had been given up. Its index of refs was made from the false blocks, so it said of a settled transfer that it "never was".

**Cause.** A repair checked only a block's proof. Repairs had been spared the checks against retired keys, because no later block is built on what they fetch. Only an observer compared a repaired block with its child.

**Fix.** When two neighbours meet in the store, a repaired block that its child doesn't name, with its results, is a gap again. It is replaced once no gap is left above it, by the block that the child names, and so on downwards. A repair that knows which block it needs takes no other. The index of all refs takes no repaired block while there is a gap above it.

**Cost.** Each repair reads its two neighbours, and a scrub reads the child of each repaired block. A new archive begins its index only once it has all blocks, so it says *too old to say* for longer, and for good if a gap can never be filled. False blocks are served until they are replaced, which is one at a time, and never while a higher gap can't be filled. A peer that passes one on in good faith is banned like its forger.

**Test.** `TestRetiredKeysCannotLeaveFalseBlocksInAnArchive`, `TestABackupOfAnotherChainLeavesNoBlockInAnArchive`, `TestARepairedChildIsCertainOnlyOnceNoGapIsLeftAboveIt`, `TestAnArchiveIndexesNoRepairedBlockThatMayYetBeReplaced`
