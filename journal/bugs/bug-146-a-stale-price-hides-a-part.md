# Bug 146: a part of top priority waited at a stale price, and lost to a normal trade

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of 100 bonds for 1,000, of `top` priority and in parts, waited for cash. Its seller delivered all 100 elsewhere. Long after, the seller got 40 bonds and the buyer 400. A normal trade took the one or the other, and the DVP got nothing.

**Cause.** While the seller had too little for any part, the trade kept its old price. So the queue for the cash showed it as needing 1,000, and the queue for the bonds didn't show it at all.

**Fix.** When a cycle finds that the seller has too little for any part, the trade goes back to `awaiting securities`. That is also the step of any other trade that lacks both legs.

Run again on four real validators, 40 bonds settled for 400 against either rival.

**Cost.** Such a trade gets one more step, so all nodes must have the same rule. As with bug 116, it counts with its old price from its seller's debit until the next sweep, also for its priority.

**Test.** `TestAPartKeepsItsPriorityAfterItsSellerHasRunOut`
