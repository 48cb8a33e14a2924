# Bug 115: a trade of top priority that had lacked both legs lost its cash

**Known issue.** If one block covers over about 1,000 waiting trades of `high` or `top` priority, and over 30 for one seller, a DVP of that seller's can lose the buyer's cash to a trade of lower priority. It takes a DVP that lacked both its bonds and its cash. Hold the normal trades that can wait.

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of `top` priority waited for its bonds, and the buyer's normal payment for cash. One block brought the bonds and the cash. The payment settled, if the buyer had been admitted before the seller.

**Cause.** A short trade is in one queue only, so the queue for the cash didn't show the DVP, and the buyer's turn came first. [Bug 35's fix](bug-35-priority-loses-its-cash.md) looks only in that queue.

**Fix.** In part. The short trades with priority that a block has covered are tried [out of turn](../docs/lifecycle.md#rules), before any lesser trade. A block has time for about 1,000 of those, and then for 30 more of each member's.
An index of each trade under both legs would have no such limit. But to find one whose other leg is covered takes a search among all of the buyer's trades, for each try.
Nor can that DVP simply be tried at once, since the seller's trades ahead of it may take the bonds. The buyer's other payments would have to wait for the seller's whole backlog.

Run again on four real validators, the DVP settled in the block that brought both legs, whichever member had been admitted first, and the payment went on waiting.

**Cost.** A block may try about 1,000 more trades, and 30 for each member. Outcomes come in another order, so all nodes must have the same rule.
In `BenchmarkFullBlock` and `BenchmarkBacklog`, bugs 115 to 119 together changed the time of a block by between -14% and +7%, in one run on a busy machine. Those blocks try nothing out of turn.
At first each credit searched its position's queue anew, at no charge. With 80 days' trades in the queue, a cycle of 24,000 due trades took 380 ms in place of 90. It now takes 140.

**Test.** `TestATradeWithPriorityThatLackedBothLegsGetsTheCash`, and for what is open `TestATradeWithPriorityThatLackedBothLegsGetsTheCashBehindItsSellersBacklog`
