# Bug 420: a backup from before the migration got a fresh signing record

**How it showed.** An independent model-run test of the operator's tools found it. A validator with 40% of stake was restored from such a backup, migrated again, and signed a second chain.

**The cause.** Any data directory of format 1 was taken to show that its validator had never voted on the new chain.

**The fix.** Only the original signing record shows that. If it is missing, damaged or a copy, the home gets none, and counts as having lost its disk. A directory that is a network by itself, such as a devnet, may still be a copy. As before, a volume that is rolled back can't be told from the original.

**The cost.** A home that is copied to another machine before its migration can't vote until the others have started the chain.

`TestABackupFromBeforeTheMigrationGetsNoFreshSigningRecord`.
