# Bug 1594: folders from a live backup sent orders again

**Open** for a restored `outbox/*.xml`.

**Found by** an independent model-run test of the fix of bug 1577.

**How it showed.** A `cp -a` of busy folders missed the outbox's tally, which was renamed meanwhile. Once that backup was copied over the folders, 8 to 12 of 40 orders were sent a second time.

**Cause.** Only an old tally showed a restore. Without one, any staged file was trusted.

**Fix.** The identity of each staged file is noted in `sent`, and only that very file is sent. Sending renames it, so one that a backup brings back is another file, whatever else the backup has missed. The owner is asked about it. It costs a small file and two syncs for each message, which has not been timed.

A note written after sending was passed over, since a kill can come between the two. So was holding back each staged message that has a copy in `sent`, which would ask the owner after plain kills.

A hard link keeps a file's identity, and a file system with no times of birth may give a restored file the old inode. So on Linux the note also has the file's time of change, which any link or rename moves and no program can set back. It is compared unless this very process has staged the message, so a backup by hard links holds up no running agent. After a kill, a staged message that was linked or given another owner costs the owner's word.

**What is left can't be mended in the agent.** A restored `outbox/*.xml` has the name and the bytes that it had when it was sent, and the link may take it before the agent runs at all. The link's inputs are then the same as for a first sending. Only the link or the payment system can refuse it, by its message id and UETR, which are unchanged.

The agent now also removes, as it starts, the `.unfinished-*` files that kills have left in `outbox` and `sent`.

**Test.** `TestNoPartOfABackupSendsAMessageAgain`, `TestABackupByHardLinksSendsNoMessageAgain` and `TestWhatAKillLeftHalfWrittenIsRemoved`. `TestARestoredOutboxSendsNoMessageAgain` is expected to fail.
