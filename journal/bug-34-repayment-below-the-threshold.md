# Bug 34: an issuer and one operator could take every holder's bonds for nothing

**How it showed.** With a threshold of two, one operator approved a `REPAY` at a price that rounded down to nothing. All holders lost the bond.

**Cause.** A repayment needed only the operator that its terms named.

**Fix.** It needs [the operators' threshold](../docs/payouts.md#who-approves-a-repayment), not counting the issuer. With too few it has no authority, so nobody can use up its ref by taking a signature off. It is checked again when the operators change.
Drafts, `repay`, `submit` and the TypeScript client take the further signatures.

**Cost.** A `REPAY` may have up to 16 signers, and its terms are as before. The operators' threshold is now 15 at most. A repayment that is not approved is rejected, where it used to be `not permitted`.
The terms still name only one approver. So another operator, with a relay's help, can put its signature on a repayment and cancel it by revoking its key, until it is suspended. No asset moves. To close that, the terms would have to list all the approvers.

**Test.** `TestARepaymentNeedsTheOperatorsThreshold`, `TestARepaymentEndsWhenTheThresholdRisesAboveItsApprovers`, `TestARepaymentGathersTheOperatorsSignatures`
