# Bug 1964: the forecast had a market claim that is never raised

**Found by** an independent model-run test of the clients. The fix of bug 1481 caused it. No release had it.

**How it showed.** A sale between two accounts of one member fell due after a repayment's record date. The buyer was shown a later coupon, but the sale ended at its due time, and brought none.

**Cause.** That fix took every frozen trade to stay open. Only one that waits, and that two members have agreed to, does.

**Fix.** The ledger tells the forecast which do.

**Test.** `TestTheForecastHoldsOfACouponThatIsRecordedAfterARepayment`
