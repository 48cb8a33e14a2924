# Bug 1481: the forecast misses unapproved payouts, and claims on a bond that is being repaid

**Found by** independent model-run tests as a user and of the connectors.

**How it showed.** With a coupon and a `withdraw` awaiting approval, `forecast` says that no cash is due to move. And it lacks the claim on a sale that a repayment has frozen.

**Cause.** `AddTrade` passes over those kinds, and `addOpening` ends a trade's claims at its due time.

**Fix.** A payout, a withdrawal or a funding that awaits approval is pending, a payout by the bond's present supply. A frozen trade's claims run until the repayment. The forecast's property had left out coupons that are recorded after a repayment, and now draws them.

**Test.** `TestTheForecastHasAWithdrawalThatAwaitsApprovalAsPending` and `TestASaleThatARepaymentFreezesIsForecastToPassItsCouponOn`. Both cases pass.
