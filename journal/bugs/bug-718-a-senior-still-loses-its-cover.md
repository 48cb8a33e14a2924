# Bug 718: an older group that is short keeps only two debits

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it showed.** An old sale in parts lost its bonds to a younger trade, where the bond's minimum made its part smaller. And a pair of old linked sales loses its second buyer's cash.

**Cause.** A part's claim was dropped unless the buyer could pay for all that the seller held. A short group claims only two of its debits.

**Tried.** Without the first rule, the claim caused [bug 730](bug-730-a-poor-buyers-claim-refused-trades.md), so such a sale now makes none.

For the second, a group claimed all its debits, and the search took all or none. That mended the case. Of 13,473 random nights five changed, and each settled an older trade. We did not keep it: it widens the claims that caused bugs 716, 726 and 730, and random nights had missed some of that harm. An independent model-run test then showed that with it, a covered group lost all its claims when one met an earlier trade's, and a top trade was refused.

**Fix.** Protocol version 4 has no claims. [One checked run](../checked-netting.md) takes all that is due, groups and parts included. Versions 2 and 3 keep the bug.

**Test.** `TestAnOlderGroupThatIsShortKeepsItsThirdDebit`.
