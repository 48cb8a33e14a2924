# Bug 571: any holder could block coupons without a record date

**Found by** an independent model-run test of the fix of bug 411, which caused it.

**How it showed.** A holder held a repo between its own accounts, and the fifth coupon was refused.

**Cause.** Four open claims of one trade were enough, so that an issuer can't multiply claims in every block.

**Fix.** That limit applies only once the payer has as many claims as its quota of instructions.

**Cost.** A member with over 4,096 repos in a bond can still make its issuer give a record date.

**Test.** The ledger's script `debts`.
