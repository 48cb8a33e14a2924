# Bug 144: between sweeps, short trades that fitted into a cycle were not all candidates

**Found by.** A tester of the core, on real processes.

**How it showed.** Other members had 20,000 short trades. In 4 rounds of 8, two dated payments of 50 ended as `short of cash` although they netted to nothing with a waiting one of 100, and a DVP of `top` priority lost its cash to a normal payment.

**Cause.** After netting all short trades, the ledger paused for a millisecond for every five of them. Meanwhile it only searched from each due trade by itself, which misses a trade that two deliveries cover together.

**Fix.** The pause no longer applies while the due and the short trades fit into one cycle. All are candidates whenever a trade is due or anything has changed. What happened beyond that limit was [bug 150](bug-150-no-candidate-loses-its-other-leg.md).

**Cost.** On a busy ledger with between 5,000 and 32,768 short trades, every cycle nets them all, where only one in up to seven did.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
