# Bug 1204: the test of locks awaited a side that could never match

**Found by** a model-run `TestTheBuyerGetsLockedBondsIfAndOnlyIfItHasPaid -every-order`, and then in two of six runs of the orders that begin with the suspension. The usual run has such an order too.

**Cause.** The test's own. If the suspension falls between a trade's two sides, the buyer's is refused and the seller's rightly stays unmatched. The test waited five minutes for it to end. Nothing had been locked or paid.

**Fix.** The seller cancels a side whose other has been refused. Every trade must still end, and be settled if and only if it was paid.

**Left.** The test also wants one delivery for each order. With only those that begin with the suspension, the second network's connector got 5 or 6 of 9 in each of three runs, probably since the suspension came before the payment started. The usual run gives that connector another order.

**A second race.** The test's guard wants one paid trade in each order. But a stall could begin before the first trade's `START_PAYMENT` was final, and the suspension then rightly refused it. The test now waits for that trade to be `being paid`. Another pair is locked while the agent is frozen, so that the first mishap still meets a payable lock whose payment has not started.
