# Bug 1564: no restart could be signed while an operator's `replace-key` was half done

**How it showed.** An independent model-run test of the fix of [bug 1485](bug-1485-a-revoked-key-signs-a-restart.md), which caused it, stalled a chain between the two steps. The only operator's old key was barred, and its new one was not in the table.

**The cause.** Desks know only the listed key, and ledgers trusted only the present one.

**The fix.** The operator signs with both. The new key's signature is an endorsement, which travels with the restart and which each ledger checks. Letting the old key sign alone where no other can was simpler, but it may be a thief's.

**The cost.** Release 0.3 can't read a restart with an endorsement. Any other has the same bytes as before.

`TestWhichBarredOperatorsSignaturesCount`, `TestAnOperatorThatIsReplacingItsKeySignsARestartWithBoth`, `TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`.
