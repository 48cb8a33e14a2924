# Bug 34: an issuer and one operator could take every holder's bonds for nothing

**Found by.** The review of the limits that our documents admitted.

**How it showed.** With a threshold of two, one operator approved a `REPAY` at a price that rounded down to nothing. All holders lost the bond.

**Cause.** A repayment needed only the operator that its terms named.

**Fix.** It needs [the operators' threshold](../../docs/specification/payouts.md#who-approves-a-repayment), not counting the issuer, and is checked again when the operators change. The terms name every approver.
At first any operators could sign. But then one could put its signature in another's place on the way, and cancel the repayment by revoking its key, as in [bug 65](bug-65-operator-undoes-its-removal.md).

**Cost.** A `REPAY` has a new optional field, `other_operators`, in its bytes, receipts, drafts and CSV files, and `--operator` may be repeated. One with a single approver is as before.
The operators' threshold is now 15 at most. A repayment that is not approved is rejected, where it used to be `not permitted`.

**Test.** `TestARepaymentNeedsTheOperatorsThreshold`, `TestARepaymentEndsWhenTheThresholdRisesAboveItsApprovers`, `TestARepaymentGathersTheOperatorsSignatures`, `TestOnlyTheOperatorsThatARepaymentNamesCanSignIt`
