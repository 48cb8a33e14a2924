# Bug 467: statements lack a proof or are late

An independent model-run test of the gateway found it. Four of a day's six statements had no proof under their number. With 64,000 positions that kept changing, statements came up to 152 s late.

**Cause.** One proof was filed for a set. The ledger proves a long list at only one checkpoint in up to 16.

**Fix.** The proof is linked under each number. After 25 s without a checkpoint, the balances are worked forward from the last one through the proven history. To hash every list at every checkpoint would cost all nodes more than all else.

**Cost.** The proof that is filed may then be from before the day's end. A query still waits for a checkpoint.

**Test.** `TestEachOfADaysStatementsHasTheOneProofUnderItsNumber`, `TestADaysStatementsDoNotWaitAMinuteForACheckpoint`. Three tests that counted the proofs count more.
