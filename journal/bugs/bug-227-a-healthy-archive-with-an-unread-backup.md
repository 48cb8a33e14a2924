# Bug 227: a restored archive said that it was healthy before it had read its backup

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** The only archive was restored from a backup with one flipped bit. It was `healthy` after 10 s, so by the guide its old `ledger/` was removed, with the only sound copy of a payment's block. The scrub found the damage after 41 s. `tidewater status` then said that the block had been pruned.

**Cause.** A start reads only the last segment, and trusts its lists of gaps and of unsigned heights for the rest. A copy brings those lists along, though they were made of other files. That held for another archive's `ledger/` too, and for a copy that lacks `repaired/`.

**Fix.** An archive keeps a file that holds its own inode and time of birth. If that doesn't match, it first drops its list of unsigned heights, and only then writes the file anew. As on a relay that becomes an archive, each height is then in doubt until a repair has read its block and signatures, and the list on disk says how far that has come.
The end of a catch-up used to clear that list above the ledger's height, and now does so only above the store's. A node's answer doesn't tell a pruned block from a damaged one, so `ErrPruned` now names both.

**Cost.** An archive that is restored or moved is `repairing` until it has read its whole history once, at no set pace. Meanwhile relays put off pruning for it, as for any archive that may lack signatures. Each start of an archive writes one small file.
A snapshot of a whole volume keeps inodes, and so can't be noticed. Nor can files that are written over while `identity` stays as it is. For those the guide has the operator remove that file.

**Test.** `TestACopyOfAnArchiveIsInDoubtUntilEachHeightHasBeenChecked`, `TestAnArchiveThatIsWrittenOverInPlaceIsInDoubt`, `TestAStartThatIsCutShortDoesNotLoseTheDoubtOfACopy`, `TestARestoredArchiveIsNeverWholeWhileABlockOfItsBackupIsDamaged`, `TestCatchingUpLeavesTheStoredBlocksAboveItsGoalInDoubt`
