# Bug 658: a holder's repos had an issuer's coupons refused

**Found by** us, as a cost of the fix of bug 411.

**How it showed.** If any member had over 4,096 repos in a bond, every coupon without a record date was refused.

**Cause.** Such a coupon raised all its claims in one step, so their number had to be small.

**Fix.** The clock raises them one by one, within its budget. A bond's first such coupon of a day may have any number. Further ones keep the old limit, or an issuer could give the clock a million claims with every instruction.

**Cost.** Protocol version 3, and a date for each such bond in the state. A large coupon puts the clock behind.

**Test.** The ledger's script `debts`, and `BenchmarkWorstBlock/claims`.
