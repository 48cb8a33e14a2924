# Bug 16: after one failed sync, later syncs were worth nothing

**Found by.** The review of storage.

**How it showed.** One sync failed, the ledger node started again, and 40 blocks were reported as synced. After a power cut 10 were left.

**Cause.** Linux marks the pages that it could not write as clean, and keeps them. The next process read them from the cache, found the segment whole, and appended after a hole. The ref log had the same flaw. The signing record didn't, since it is rewritten at each start.

**Fix.** A failed sync cuts the segment back to its synced size. That may fail too, so a start also drops the cached pages of the segment and of the ref log before it reads them. The test models the kernel; it has not been tried on a failing disk.
The first fix missed the bundles of repaired blocks. If the sync of a bundle's first block failed, the next process found that block in the cache, and closed the gap. A bundle's cache is now dropped before its index is made from it.

**Cost.** A start reads up to 16 MiB of segment, and the end of the ref log, from the disk.

**Test.** `TestWhatIsSyncedAfterAFailedSyncSurvivesAPowerCut`, `TestARepairWhoseSyncFailedIsNotTakenForDone`
