# Bug 1481: the forecast misses unapproved payouts, and claims on a bond that is being repaid

**Open.** No fix has been tried yet.

**Found by** independent model-run tests as a user and of the connectors.

**How it showed.** With a coupon and a `withdraw` awaiting approval, `forecast` says that no cash is due to move. And it lacks the claim on a sale that a repayment has frozen.

**Cause.** `AddTrade` passes over those kinds, and `addOpening` ends a trade's claims at its due time.

**A likely fix.** Count those kinds as pending, and let a frozen trade's claims run to the repayment.

**Test.** It shows only the withdrawal: `TestTheForecastHasAWithdrawalThatAwaitsApprovalAsPending` is expected to fail.
