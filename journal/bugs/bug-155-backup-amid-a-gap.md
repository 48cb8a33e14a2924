# Bug 155: an archive passed over a backup's blocks if they lay in the middle of its gap

**Found by.** A tester of the fix for bug 134, on real processes.

**How it showed.** An archive lacked some 700 blocks that no peer had, and `ledger/backup` held 50 from the middle. In one run it took none of them in 300 s.

**Cause.** The backup was read only at the heights that a pass tried, and a pass skips ever more heights while nobody delivers.

**Fix.** Each pass has stretches of their own for the heights that the backup holds. They come after what relays claim, which may be pruned, and before the search of the rest.

**Cost.** A height that the backup lists but can't give, or gives without signatures, is asked of peers once more in each pass. A relay that claims blocks and does not deliver them delays the backup, by about two minutes in a test.

**Test.** `TestAnArchiveFindsABackupsBlocksInTheMiddleOfItsGap`
