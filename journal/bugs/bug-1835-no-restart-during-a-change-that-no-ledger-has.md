# Bug 1835: no restart could be drafted if every ledger was lost during a change of the table

**How it showed.** In one of 200 random disasters in the simulator, the draft failed with "its tip is not proven".

**The cause.** Until its handover, a running change is on disk only in ledgers. So nobody could check the validators' last certificates, and the draft refused each file.

**The fix.** A block that a validator shows by an unknown table counts as a loss, which the operators must declare. It never leads to a base. A liar gains nothing, since its file can be left out as before.

`TestATipOfAChangeThatNoLedgerHasIsALoss`, and that seed of `TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`.
