# Bug 35: a trade of top priority lost its cash to a normal one

**How it showed.** Payments of 100 at `top` priority and 150 at `normal` waited for the same cash. When 150 came by a coupon or a dated trade, the normal one settled.

**Cause.** Only a position's own queue knew of priorities. Netting chose by value before any retry. A trade that fell due, or had waited for its other leg, took what it found.

**Fix.** Whatever the ledger tries by itself first [gives way](../docs/lifecycle.md#rules) to the covered trades of higher priority, and a cycle retries before it nets. Retrying was not enough, since the cash may come from netting itself.
So netting [puts off the rivals](../docs/lifecycle.md#what-a-block-does) of a trade with priority, with all that depends on them. It keeps a rival only if the cash would not come without it, or else one hopeless trade could stop a circle.
The first fix netted twice. A retry in between could put a thief's trade on hold, which the second netting then settled, and cash that came only in the second netting went by value.
Also, a member's turns all went to a counterparty's endless trades of top priority; now, while retries have a backlog, it passes over such a trade.
The second fix netted in rounds, and let value decide when it ran out of time. 200 circles of two trades were enough for that, and all 200 urgent payments lost their cash.
Now a cycle nets once, and running out of time only ever puts trades off.
And each due trade searched its positions' queues, uncounted. With 80 days of hopeless trades in them, one member made a cycle take 1.6 s. A cycle now remembers the least that a queue needs, and takes 0.2 s.

**Cost.** A trade that is put off settles by a retry or in a later cycle, and less may settle in all. Of 20,000 random payments in gridlock, 5% of them urgent, a tenth fewer settled than when value could win, over five blocks instead of one.
A circle of more than 64 trades that needs a rival may wait for as long as the trade with priority does, if a cycle has very many rivals. A cycle may try about 2,000 more trades. The slowest that we could build took 0.4 s.

**Test.** `TestTheTradeWithPriorityGetsTheCashHoweverItArrives`, `TestATradeThatWaitedForBondsLeavesTheCashToOneWithPriority`, `TestADueTradeWaitsWhileTheCycleHasNoTimeForThoseAheadOfIt`, `TestAgreesWithNaiveLedgerWhenTradesCompete`,
`TestTheTradeWithPriorityGetsTheCashThatACircleBrings`, `TestATradeThatIsPutOnHoldDuringACycleIsNotNetted`, `TestAMembersBacklogHoldsUpOnlyTheTradesThatItIsPartyTo`, `TestTheTradeWithPriorityGetsTheCashInAVeryLargeCycle`,
`TestTheTradesWithPriorityGetTheCashThatManyCirclesBring`, `TestADueTradeThatNettingPutsOffKeepsItsOneTry`, `TestADueTradeGivesWayToOneThatHasJustBecomeShort`
