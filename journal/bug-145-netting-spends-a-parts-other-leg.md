# Bug 145: netting brought a part of top priority one leg, and spent the other

**Known issue.** A DVP with priority that allows parts can still lose one leg to a trade of lower priority, in the netting that brings it the other. It takes a second such DVP ahead of it with the same seller's bonds or the same buyer's cash. Hold the normal trades that can wait.

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of 100 bonds for 1,000, of `top` priority and in parts, lacked both legs. Dated trades brought the seller 40 bonds and the buyer 400. The buyer's normal payment was netted with them, and took the 400. In the mirror case the seller's normal delivery took the bonds.

**Cause.** As in [bug 115](bug-115-priority-with-both-legs.md), a short trade is in one queue only. Claims were read from the queues, so the DVP had one only on the leg that it lacked. As a candidate it counted only as a whole.

**Fix.** In part. Such a candidate has a [claim](../docs/lifecycle.md#what-priority-promises) on both legs at once. A separate claim on the other leg would have kept the buyer's cash out of netting for as long as the bonds didn't come.
What is left: a claim can grow to all that its trade has left to settle, even if the set has that trade too, so a second claim that shares one of its positions may find no room, and its other leg goes unprotected. A trade that is no candidate has no such claim, which is [bug 150](bug-150-no-candidate-loses-its-other-leg.md). At first a claim grew without limit, which was [bug 159](bug-159-a-parts-claim-keeps-all-the-cash.md).

Run again on four real validators, 40 bonds settled for 400 in both cases, and the normal trade went on waiting.

**Cost.** One more search for each such candidate that netting passes over, out of its member's share of the steps. Its time has not been measured. Netting chooses other sets, so all nodes must have the same rule.

**Test.** `TestAPartWithPriorityKeepsOneLegWhenNettingBringsTheOther`, `TestAPartWhoseBondsNeverComeKeepsNoCashOutOfNetting`, and for what is open `TestTwoPartsWithPriorityBothKeepTheirCashWhenNettingBringsTheirBonds`
