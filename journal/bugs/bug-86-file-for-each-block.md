# Bug 86: a new archive kept a file for every block

**Found by.** The review of storage.

**How it showed.** 300 blocks took 304 files, where its peers had 6. That is 31 million files in one folder for each year of chain.

**Cause.** A new archive takes a snapshot sync, so its whole history is a gap, and each repaired block got a file of its own.

**Fix.** Repaired blocks are appended to a *bundle*: one file for 256 heights, and an index that can be made again from it. Replaying from the first block instead would keep the new archive from vouching for days.

**Cost.** `repaired/` has a new format. A bundle that is removed or cut short costs up to 256 blocks, which are fetched again.

**Test.** `TestANewArchiveDoesNotKeepAFileForEachBlock`, `TestAnyHarmToABundleCostsOnlyTheBlocksThatItHits`
