# Bug 1963: an issuer's forecast paid a coupon of a bond that will have been repaid

**Found by** an independent model-run test of the clients, which compared random books' forecasts with the later balances. Release 0.3 has it too.

**How it showed.** The issuer was shown a shortfall that never came. Its holders were rightly shown nothing.

**Cause.** Only the holders' side asked whether a repayment comes before the record time.

**Fix.** Both sides ask, and so does a payout that awaits approval.

**Test.** `TestTheForecastHoldsOfACouponThatIsRecordedAfterARepayment`
