# Bug 686: a coupon's claim says that the bond has been repaid

**Found by** an independent model-run test of the gateway.

**How it showed.** A coupon with no record date raised a claim on an open repo. Its `sese.032` had `TRAN`, and said that the repo closes in cash.

**Cause.** Any record time but a day's end was taken for a repayment's. A repayment at a day's end was likewise taken for a coupon.

**Fix.** The gateway notes when a repayment has ended a closing leg. Only claims of that bond and time are `TRAN`.

**Cost.** A coupon of the same bond whose record time is that very millisecond, and whose claims come after, would still be misnamed.

**Test.** `TestAClaimSaysThatTheBondIsRepaidOnlyIfItIs`.
