# Bug 192: an amendment in force was said to lack signatures

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), on real processes.

**How it showed.** A `set-operators` raised the threshold, or removed its signer. Once the file of handovers had it, the same command and `cosign --submit` gave no first receipt, but said that more operators must sign.

**Cause.** The commands counted approvals by the latest epoch, which the amendment itself had made. They also described a receipt by it, so that an old upgrade seemed to change back what a later one had set.

**Fix.** An amendment that is in a handover is judged and described by the epoch that it amended.

**Rerun.** Both commands got the first receipt.

**Test.** `TestAnAmendmentInForceIsJudgedByTheEpochThatItAmended`
