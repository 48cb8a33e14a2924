# Bug 1565: a backup's old suspension barred the only operator from signing a restart

**How it showed.** An independent model-run test of the fix of [bug 1485](bug-1485-a-revoked-key-signs-a-restart.md), which caused it, reinstated an operator after a backup, made it the only one, and lost all ledgers. Nobody could sign.

**The cause.** The signers came from the last carried handover, and the bars from the old ledger.

**The fix.** A ledger's bar says which amendment it had last accepted. The suspension is over if the signers' table has a later one, and can't reach its threshold without the suspended. A later list that merely names the operator is not enough, since a suspended one may keep its seat.

**The cost.** Where the others reach the threshold, they must sign: nothing that survives shows the reinstatement.

`TestWhichBarredOperatorsSignaturesCount`, `TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`.
