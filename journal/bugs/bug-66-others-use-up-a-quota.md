# Bug 66: others could use up a member's quota of positions

**Found by.** The review of the ledger's rules.

**How it showed.** Dated payments of one cent, netted together, filled a member's whole quota. So did coupons in many currencies. Its own trades then ended as `limit reached`.

**Cause.** Netting checked each unsolicited trade against the count from before the cycle. A payout's cash can't be refused, and yet it counted.

**Fix.** Netting counts the positions that earlier candidates would start. A payout that starts a position beyond half of the quota raises that member's quota by one.
Tying a bond to one currency would not have been enough: half a quota of unsolicited bonds could each bring a currency of its own.

**Cost.** A checkpoint has one more number for each member. A raised quota never falls again. As before, the quota doesn't bound the memory that payouts take.

**Test.** `TestDustLeavesHalfOfTheQuotaEvenIfItIsNetted`, `TestCouponsLeaveAHolderHalfOfItsQuota`
