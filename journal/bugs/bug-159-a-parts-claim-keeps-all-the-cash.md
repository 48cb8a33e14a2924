# Bug 159: a part worth 10 kept a buyer's million from its payments

**Found by.** A review of the fix for [bug 145](bug-145-netting-spends-a-parts-other-leg.md), on real processes.

**How it showed.** A DVP of 100 bonds for 1,000, of `top` priority and in parts, awaited securities. Its seller got one bond a second by dated deliveries. The buyer held 1,000,000, but its normal dated payment of 100 was put off until the deliveries ended, 34 s later. The payee's own payment, due 5 s after the first, failed for lack of cash.

**Cause.** The fix for bug 145 gave the part a claim on the buyer's cash too. Like any claim, it grew to all that the position could be left with, and so displaced every rival in each cycle that brought a bond.

**Fix.** Such a [claim](../../docs/specification/lifecycle.md#what-priority-promises) stands for one trade, so its size is known. It grows only to the securities that are left to settle, and to the price of those that it has claimed. A limit of the trade's whole amount would still have held up a buyer that has no more than that.

**Cost.** None is known. Netting chooses other sets, so all nodes must have the same rule.

**Test.** `TestAPartWithPriorityKeepsOnlyItsPriceFromItsBuyersPayments`
