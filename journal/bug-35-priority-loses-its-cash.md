# Bug 35: a trade of top priority lost its cash to a normal one

**How it showed.** Payments of 100 at `top` priority and 150 at `normal` waited for the same cash. When 150 came by a coupon or a dated trade, the normal one settled.

**Cause.** Only a position's own queue knew of priorities. Netting chose by value before any retry. A trade that fell due, or had waited for its other leg, took what it found.

**Fix.** Whatever the ledger tries by itself first [gives way](../docs/lifecycle.md#rules) to the covered trades of higher priority, and a cycle retries before it nets. Retrying was not enough, since the cash may come from netting itself.
So netting first leaves out the rivals of a trade with priority, and runs again with them after another retry. Leaving them out for good would let one hopeless trade stop a circle.
The first fix had three faults. A retry between the two nettings could put a thief's trade on hold, and the second netting then settled it; now held trades are left out.
A payer's hopeless trade of top priority made its other payments rivals, so their cash came only in the second netting, where value won; now a rival's betters must be within reach of the candidates' credits.
And a member's turns all went to a counterparty's endless trades of top priority; now, while retries have a backlog, it passes over such a trade.
Value can still win over priority for cash that comes only in the second netting.

**Cost.** A cycle with rivals nets twice, which may find less value than netting once. A cycle may try about 3,000 more trades.

**Test.** `TestTheTradeWithPriorityGetsTheCashHoweverItArrives`, `TestATradeThatWaitedForBondsLeavesTheCashToOneWithPriority`, `TestADueTradeWaitsWhileTheCycleHasNoTimeForThoseAheadOfIt`, `TestAgreesWithNaiveLedgerWhenTradesCompete`,
`TestATradeThatIsPutOnHoldDuringACycleIsNotNetted`, `TestAMembersBacklogHoldsUpOnlyTheTradesThatItIsPartyTo`
