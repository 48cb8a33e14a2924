# Bug 115: a trade of top priority that had lacked both legs lost its cash

**Known issue.** If one block covers over about 1,000 waiting trades of `high` or `top` priority, and over 30 for one seller, a DVP of that seller's can lose the buyer's cash to a trade of lower priority. It takes a DVP that lacked both its bonds and its cash. Hold the normal trades that can wait.

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of `top` priority waited for its bonds, and the buyer's normal payment for cash. One block brought the bonds and the cash. The payment settled, if the buyer had been admitted before the seller.

**Cause.** A short trade is in one queue only, so the queue for the cash didn't show the DVP, and the buyer's turn came first. [Bug 35's fix](bug-35-priority-loses-its-cash.md) looks only in that queue.

**Fix.** In part. The short trades with priority that a block has covered are tried [out of turn](../docs/lifecycle.md#rules), before any lesser trade. A block has time for about 1,000 of those, and then for 30 more of each member's.
An index of each trade under both legs would have no such limit. But to find one whose other leg is covered takes a search among all of the buyer's trades, for each try.

**Cost.** A block may try about 1,000 more trades, and 30 for each member. Outcomes come in another order, so all nodes must have the same rule.

**Test.** `TestATradeWithPriorityThatLackedBothLegsGetsTheCash`, and for what is open `TestATradeWithPriorityThatLackedBothLegsGetsTheCashBehindItsSellersBacklog`
