# Bug 431: `bucket check` passed with volumes, books or the old history gone

**How it showed.** An independent model-run test of the operator's tools found it. With every volume deleted it said "Checked 0 of 0", and exited with 0.

**The cause.** It took the count from the store's listing, and read nothing but volumes and indexes.

**The fix.** It also takes the count from the home's notes, and warns if there are none. It checks the books that the newest checkpoint lists, and the files that the genesis commits to.

**The cost.** It fails while an archive has yet to put those files there.

`TestTheLossOfAnyKindOfObjectIsFoundAndMended`, `TestTheHistoryFromBeforeAMigrationComesBackFromTheBucketAlone`.
