# Bug 145: netting brought a part of top priority one leg, and spent the other

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of 100 bonds for 1,000, of `top` priority and in parts, lacked both legs. Dated trades brought the seller 40 bonds and the buyer 400. The buyer's normal payment was netted with them, and took the 400. In the mirror case the seller's normal delivery took the bonds.

**Cause.** As in [bug 115](bug-115-priority-with-both-legs.md), a short trade is in one queue only. Claims were read from the queues, so the DVP had one only on the leg that it lacked. As a candidate it counted only as a whole.

**Fix.** Such a candidate has a [claim](../../docs/specification/lifecycle.md#what-priority-promises) on both legs at once. A separate claim on the other leg would have kept the buyer's cash out of netting for as long as the bonds didn't come.
That first left a second such DVP unprotected, for two reasons. A claim can grow to more than its trade will use, so a second that shared a position found no room. And a claim counted as a rival of an earlier trade or claim that the set didn't have, which kept it out.
Now such a claim counts what earlier claims keep as its own, and passes over nothing. Of 5,000 random days with two to four such DVPs, 74 gave a leg to a normal trade before, and none does now. On four real validators, two such DVPs shared 80 bonds, and the normal payment went on waiting.
A trade that is no candidate has no such claim, which was [bug 150](bug-150-no-candidate-loses-its-other-leg.md). At first a claim grew without limit, which was [bug 159](bug-159-a-parts-claim-keeps-all-the-cash.md).

Run again on four real validators, 40 bonds settled for 400 in both cases, and the normal trade went on waiting.

**Cost.** One more search for each such candidate that netting passes over, out of its member's share of the steps. Its time has not been measured. Netting chooses other sets, so all nodes must have the same rule.

**Test.** `TestAPartWithPriorityKeepsOneLegWhenNettingBringsTheOther`, `TestAPartWhoseBondsNeverComeKeepsNoCashOutOfNetting`, `TestNoNormalTradeTakesALegThatAPartWithPriorityCouldHaveHad`, `TestTwoPartsWithPriorityBothKeepTheirCashWhenNettingBringsTheirBonds`
