# Bug 35: a trade of top priority lost its cash to a normal one

**Known issue.** In a cycle that nets many thousands of trades, or retries some thousands, a normal trade can still get cash or bonds before one of `high` or `top` priority, if they come from a trade that itself competes with one of higher priority. To be sure, keep the normal trade on hold until the urgent one has settled.

**How it showed.** Payments of 100 at `top` priority and 150 at `normal` waited for the same cash. When 150 came by a coupon or a dated trade, the normal one settled.

**Cause.** Only a position's own queue knew of priorities. Netting chose by value before any retry. A trade that fell due, or had waited for its other leg, took what it found.

**Fix.** Whatever the ledger tries by itself first [gives way](../docs/lifecycle.md#rules) to the covered trades of higher priority, and a cycle retries before it nets. Retrying was not enough, since the cash may come from netting itself.
So netting first leaves out the rivals of a trade with priority, and takes them in later rounds. Leaving them out for good would let one hopeless trade stop a circle.
The first fix had three faults. A retry between the two nettings could put a thief's trade on hold, and the second netting then settled it; now held trades are left out.
If the payer had a trade of top priority too, its payment was a rival, and the cash came only in the second netting, where value won; now rivals are judged by the set that netting really picks, round after round.
And a member's turns all went to a counterparty's endless trades of top priority; now, while retries have a backlog, it passes over such a trade.
A round keeps a rival only if nothing would settle without it, as in a circle.
What is left: value decides once a very large cycle has used up its time for rounds. Leaving the rivals out then would let anyone stop circles, and fail due trades that don't wait. Next, try keeping the due rivals for the following cycle.

**Cost.** A cycle with rivals nets in several steps, which may find less value than netting once, and take up to three times as long. A cycle may try about 5,000 more trades.

**Test.** `TestTheTradeWithPriorityGetsTheCashHoweverItArrives`, `TestATradeThatWaitedForBondsLeavesTheCashToOneWithPriority`, `TestADueTradeWaitsWhileTheCycleHasNoTimeForThoseAheadOfIt`, `TestAgreesWithNaiveLedgerWhenTradesCompete`,
`TestTheTradeWithPriorityGetsTheCashThatACircleBrings`, `TestATradeThatIsPutOnHoldDuringACycleIsNotNetted`, `TestAMembersBacklogHoldsUpOnlyTheTradesThatItIsPartyTo`. Expected to fail: `TestTheTradeWithPriorityGetsTheCashInAVeryLargeCycle`
