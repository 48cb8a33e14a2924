# Bug 172: an archive took a backup's blocks at a crawl if they lacked desks' signatures

**Found by.** A tester of the fix for [bug 155](bug-155-backup-amid-a-gap.md), on real processes.

**How it showed.** The only archive had lost its disk, and its backup was a relay's that held 955 blocks, 830 of them without signatures. After four minutes it still lacked some, and meanwhile told desks that their receipts had been pruned.

**Cause.** An archive first tries for each missing block with its signatures. The backup could not give those, so peers were asked for 6 s, four heights at a time. The empty blocks in between kept the search from skipping.

**Fix.** In the backup's own stretches a block is taken as it is, and counts as signed if it is. Signatures that it lacks are sought in later passes.

**Cost.** None.

**Rerun.** With 391 blocks the archive had all that were sampled after 15 s, where it had taken 78 s.

**Test.** `TestAnArchiveTakesABackupsBlocksAtOnceThoughTheyLackSignatures`
