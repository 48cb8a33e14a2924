# Bug 199: an archive that had become a leaf said that it was healthy after a restore

**Found by.** A tester of the fix for [bug 160](bug-160-a-validator-healthy-without-its-archive.md), on real processes.

**How it showed.** A change of stakes made the only archive a leaf, and it was restored from a backup. It was `healthy` at once, so by the guide its old `ledger/` was removed, with the only copies of the blocks since the backup.

**Cause.** Only a relay doubted its archive. A leaf's ledger node doesn't follow the chain, and tells its validator nothing.

**Fix.** A validator that is set to be an archive, and has been a relay in any epoch, is `repairing` while it is a leaf. The handovers say whether it has, since a restored disk can't.

**Cost.** Such a leaf gives 503 and raises `ArchiveGap` even if it has lost nothing, until it is a relay again or its operator sets `archive = false`. It votes as before.

**Test.** `TestAnArchiveThatHasBecomeALeafIsNeverHealthy`
