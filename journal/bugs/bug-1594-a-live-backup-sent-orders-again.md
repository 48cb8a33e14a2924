# Bug 1594: folders from a live backup sent orders again

**Open** for a backup that is made and restored by hard links.

**Found by** an independent model-run test of the fix of bug 1577.

**How it showed.** A `cp -a` of busy folders missed the outbox's tally, which was renamed meanwhile. Once that backup was copied over the folders, 8 to 12 of 40 orders were sent a second time.

**Cause.** Only an old tally showed a restore. Without one, any staged file was trusted.

**Fix.** The identity of each staged file is noted in `sent`, and only that very file is sent. Sending renames it, so one that a backup brings back is another file, whatever else the backup has missed. The owner is asked about it. It costs a small file and two syncs for each message, which has not been timed.

A note written after sending was passed over, since a kill can come between the two. So was holding back each staged message that has a copy in `sent`, which would ask the owner after plain kills.

It rests on what a file's identity can tell. A backup that is made and restored by hard links keeps that, and a file system with no times of birth may give a restored file the old inode. Then only the tally shows the restore. A restored `outbox/*.xml` is taken by the link with no step of the agent's.

The agent now also removes, as it starts, the `.unfinished-*` files that kills have left in `outbox` and `sent`.

**Test.** `TestNoPartOfABackupSendsAMessageAgain` and `TestWhatAKillLeftHalfWrittenIsRemoved`. `TestABackupByHardLinksSendsNoMessageAgain` is expected to fail.
