# Bug 1493: after a restart that gave up a handover, ledger nodes exited at every start

**How it showed.** An independent model-run test of recovery changed a stake after a backup, and followed the manual. Ledger nodes caught up from their validators while the desks had their time. After the restart their checkpoints were "not of this chain".

**The cause.** Those kept blocks had proofs that ran on to the dropped table. The store was judged by the first two headers alone, and then loaded by the whole proof.

**The fix.** One function judges a proof, and kept means that it verifies. A proof that leads through the base to a dropped table ends at the base, which the restart seals, so it still verifies and no only copy is set aside. One that can't be read so is unproven, and its block is fetched again. Receipts and volumes go by the same check.

**The cost.** Release 0.3 refuses such a proof from a peer, as it did.

`TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`, `TestSharedRestarts`.
