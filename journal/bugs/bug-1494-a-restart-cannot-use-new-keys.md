# Bug 1494: no restart could use validators that had replaced their keys since the backup

**How it showed.** An independent model-run test of recovery rotated all keys after a backup, and lost every ledger. The draft found 0% of stake. Keys that had leaked would have counted again, and newcomers could not.

**The cause.** The new table was the base's, with only other stakes.

**The fix.** The restart carries the handovers that it drops, if they changed more than the size of stakes. Their seals prove the new rows to any verifier. A validator without a sound record is now named by its key in the table, and not by an unused one.

**The cost.** Release 0.3 can't read a restart that carries handovers, so nodes and desks need this release for one. Any other restart has the same bytes as before.

`TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`, `TestSharedRestarts`.
