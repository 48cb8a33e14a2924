# Bug 150: among more short trades than a cycle takes, a DVP with priority can lose its other leg

**Found by.** A tester of the core, on real processes, with [bug 144](bug-144-no-candidates-between-sweeps.md).

**How it showed.** Beside 40,000 short trades, two deliveries of 5 bonds and a payment of 100 fell due. The buyer's normal payment was netted, and its DVP of 10 bonds for 100 went on to await cash, in 8 rounds of 8.

**Cause.** The search starts afresh from each due trade, and has a limit. A short trade that is no candidate has a claim only on the position that it waits for.

**Fix.** A cycle adds up what all its candidates would bring, and adds the short trades that this covers as [further candidates](../../docs/specification/lifecycle.md#the-settlement-clock). It also adds those that have priority over a candidate, with their sources.
If there is no room for such a DVP, a new index by its other leg still finds it, and that leg is [reserved](../../docs/specification/lifecycle.md#the-settlement-clock) for it. A DVP that only a circle could cover is still missed if there is no room for that circle, as any circle is among so many trades.

Run again on four real validators beside 40,000 short trades, the DVP settled in 8 rounds of 8.

**Cost.** A cycle may net 4,096 more candidates, and 64 for each member. For the rest, see [bug 151](bug-151-refused-for-want-of-a-backlog.md).

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`, `TestATradeWithPriorityThatLackedBothLegsGetsTheCashBehindItsSellersBacklog`.
