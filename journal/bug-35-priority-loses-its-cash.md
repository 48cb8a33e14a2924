# Bug 35: a trade of top priority lost its cash to a normal one

**Known issue.** If a member's cash or bonds come from a circle that needs only some of its normal trades, netting may keep those that leave too little for its trade of `high` or `top` priority: hold the normal trades that can wait. And in a cycle with very many trades that compete with priority, which any member can bring about, a circle of over 64 trades waits for as long as a member in it has a short trade with priority that the circle's deliveries would cover: put that trade on hold.

**How it showed.** Payments of 100 at `top` priority and 150 at `normal` waited for the same cash. When 150 came by a coupon or a dated trade, the normal one settled.

**Cause.** Only a position's own queue knew of priorities. Netting chose by value before any retry. A trade that fell due, or had waited for its other leg, took what it found.

**Fix.** Whatever the ledger tries by itself first [gives way](../docs/lifecycle.md#rules) to the covered trades of higher priority, and a cycle retries before it nets. Retrying was not enough, since the cash may come from netting itself.
So netting [puts off the rivals](../docs/lifecycle.md#what-a-block-does) of a trade with priority, with all that depends on them. It keeps a rival only if the cash would not come without it, or else one hopeless trade could stop a circle.
The first fix netted twice. A retry in between could put a thief's trade on hold, which the second netting then settled, and cash that came only in the second netting went by value.
Also, a member's turns all went to a counterparty's endless trades of top priority; now, while retries have a backlog, it passes over such a trade.
The second fix netted in rounds, and let value decide when it ran out of time. 200 circles of two trades were enough for that, and all 200 urgent payments lost their cash.
Now a cycle nets once, and running out of time only ever puts trades off.
And each due trade searched its positions' queues, uncounted. With 80 days of hopeless trades in them, one member made a cycle take 1.6 s. A cycle now remembers the least that a queue needs, and takes 0.2 s.
The third fix put rivals off even if that left too little for the trade with priority, so a member with one hopeless trade settled one of its circles in each cycle. Now they are taken in again.
What is left: to choose which rivals a circle keeps is a knapsack problem. In 150,000 random sets of up to 9 trades, a search of all subsets found about 1,100 positions that fewer trades would have covered. A second pass over the rivals mended hardly any.
And a circle of 1,700 rivals uses up the steps of every cycle, and never settles. Next, try sharing the steps out among members, and remembering which rivals need each other.

**Cost.** A trade that is put off settles by a retry or in a later cycle, and less may settle in all. Of 20,000 random payments in gridlock, 5% of them urgent, a tenth fewer settled than when value could win, over five blocks instead of one.
Taking rivals in again changes which trades with priority settle in about one small random set in 400, and a sixth of a percent fewer settle in all.
A circle of more than 64 trades that needs a rival may wait for as long as the trade with priority does, if a cycle has very many rivals. A cycle may try about 2,000 more trades. The slowest that we could build took 0.4 s.

**Test.** `TestTheTradeWithPriorityGetsTheCashHoweverItArrives`, `TestATradeThatWaitedForBondsLeavesTheCashToOneWithPriority`, `TestADueTradeWaitsWhileTheCycleHasNoTimeForThoseAheadOfIt`, `TestAgreesWithNaiveLedgerWhenTradesCompete`,
`TestTheTradeWithPriorityGetsTheCashThatACircleBrings`, `TestATradeThatIsPutOnHoldDuringACycleIsNotNetted`, `TestAMembersBacklogHoldsUpOnlyTheTradesThatItIsPartyTo`, `TestTheTradeWithPriorityGetsTheCashInAVeryLargeCycle`,
`TestTheTradesWithPriorityGetTheCashThatManyCirclesBring`, `TestADueTradeThatNettingPutsOffKeepsItsOneTry`, `TestADueTradeGivesWayToOneThatHasJustBecomeShort`,
`TestATradeWithPriorityThatCannotBeCoveredHoldsUpNoneOfManyCircles`, `TestNoRivalIsLeftOutThatTheTradeWithPriorityNeeds`.
Expected to fail: `TestNettingKeepsTheRivalsThatLeaveEnoughForTheTradeWithPriority`, `TestTradesWithPriorityThatCannotBeCoveredHoldUpNoVeryLongCircle`
