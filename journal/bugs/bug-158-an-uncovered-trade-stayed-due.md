# Bug 158: a trade that nothing could cover stayed due, and a payment between others failed

**Found by.** A review of the fix for [bug 143](bug-143-refused-for-a-held-back-trade.md), on real processes. That fix caused it.

**How it showed.** A payment of one cent to V was held back. V's `high` payment of far more than it held stayed due, and held back V's funded payment to W. W's later payment, which needed that, ended as `short of cash`.
And bug 143 was still there for a `high` trade whose member had a short trade that a credit covered.

**Cause.** A trade stayed due for any delayed credit, however small. And a retry that gave way to a due trade tried it, without asking why it was still due.

**Fix.** A cycle adds up, in order, what the `high` trades that are still due would move, and one [stays due](../../docs/specification/lifecycle.md#the-settlement-clock) only if that covers it. A retry leaves a due `high` trade that is short to the cycle.
The fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md) has since replaced this rule by a more general one.

**Cost.** A short `normal` trade waits while such a trade is due from its position, also if that is in a seller's backlog ([bug 149](bug-149-a-sellers-backlog-delays-others.md)). Meanwhile each block spends its spare retries on passing it over.
A held back trade that only the backlog itself would cover keeps no `high` trade due ([bug 151](bug-151-refused-for-want-of-a-backlog.md)).

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
