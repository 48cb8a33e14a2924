# Bug 1495: a restart that gave up a change of operators spread to no peer, and spoiled the bucket

**How it showed.** An independent model-run test of recovery changed the operators after a backup. Only the former ones could sign, peers wanted the present ones, and a later `bucket restore` passed over the restart.

**The cause.** It is that of [bug 1494](bug-1494-a-restart-cannot-use-new-keys.md): the restart knew only the base's table.

**The fix.** The restart carries the later handovers, and the operators whom those appoint sign it. The former ones can't. A bucket's restart counts whichever operators signed it, since only an archive that had taken it can have put it there.

**The cost.** The ledger goes back, so the former operators hold office again afterwards. The draft says so.

`TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`, `TestTheBucketGivesARestartThatDropsAChangeOfOperators`, `TestSharedRestarts`.
