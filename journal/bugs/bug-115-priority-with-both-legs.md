# Bug 115: a trade of top priority that had lacked both legs lost its cash

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of `top` priority waited for its bonds, and the buyer's normal payment for cash. One block brought the bonds and the cash. The payment settled, if the buyer had been admitted before the seller.

**Cause.** A short trade is in one queue only, so the queue for the cash didn't show the DVP, and the buyer's turn came first. [Bug 35's fix](bug-35-priority-loses-its-cash.md) looks only in that queue.

**Fix.** The short trades with priority that a block has covered are tried [out of turn](../../docs/specification/lifecycle.md#rules), before any lesser trade. A block has time for about 1,000 of those, and then for 30 more of each member's.
Beyond that, the DVP's cash is [reserved](../../docs/specification/lifecycle.md#the-settlement-clock) until its turn comes. An index has each short DVP with priority under its other leg, and is read together with the credited positions, so the DVPs whose bonds have not come cost next to nothing.
The buyer's other payments wait only if they would leave too little. That part came with [bug 151](bug-151-refused-for-want-of-a-backlog.md), which has its cost. On four real validators, a DVP behind 7,000 of its seller's deliveries got the cash.

Run again on four real validators, the DVP settled in the block that brought both legs, whichever member had been admitted first, and the payment went on waiting.

**Cost.** A block may try about 1,000 more trades, and 30 for each member. Outcomes come in another order, so all nodes must have the same rule.
In `BenchmarkFullBlock` and `BenchmarkBacklog`, bugs 115 to 119 together changed the time of a block by between -14% and +7%, in one run on a busy machine. Those blocks try nothing out of turn.
At first each credit searched its position's queue anew, at no charge. With 80 days' trades in the queue, a cycle of 24,000 due trades took 380 ms in place of 90. It now takes 140.

**Test.** `TestATradeWithPriorityThatLackedBothLegsGetsTheCash`, `TestATradeWithPriorityThatLackedBothLegsGetsTheCashBehindItsSellersBacklog`
