# Bug 493: a rate was shown as a sum, and a buyer too little to fund

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** A coupon of EUR 21,250.00 was totalled as 21.25. A buyer that funded the 200,000.00 in its statement still lacked 20.00.

**Cause.** Totals and rows took an instruction's amount for what it moves. A buyer's books and listing had only its own side.

**Fix.** Totals leave payouts and sweeps out, and say so. A payout's row has a `rate`. Listings give `sellers_amount`, and from version 3 the books have the seller's leaf too. The feed always had it. The gateway's `sese.024` takes it from there, and no turn ends between a trade's two outcomes.

**Cost.** One more leaf in the books for each such trade. Under version 2, a statement knows the seller's amount only if the trade has had a step since the books were taken.

**Test.** `TestARateIsNeverShownAsASum`, `TestABuyerIsShownTheSellersAmountOnEveryDay`, `TestABuyersStatusHasTheAmountThatSettlesWhereverATurnEnds`.
