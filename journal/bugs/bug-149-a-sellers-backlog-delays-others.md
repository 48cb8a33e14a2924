# Bug 149: a seller's backlog delays its buyer's trades with others

**Found by.** A tester of the core, on real processes. The fix for bug 117 caused it, and is kept since a late trade is better than cash that goes to the wrong one.

**How it showed.** A buyer with USD 1,000,000 had a DVP for USD 1 behind 25,000 trades of its seller's. Its payment of 100 to a third member settled a cycle late. A member's backlog should delay only its own trades.

**Cause.** No lesser trade may debit a position before a due trade with priority that a cycle has left behind, however much the position holds.

**Fix.** A position has a *reserve*, which is what the backlog's trades of higher priority would take, and a lesser trade goes ahead if it leaves that: see [the rules for a backlog](../../docs/specification/lifecycle.md#the-settlement-clock). A sum for each position and priority answers for a buyer with very many such trades.
If the cash is not enough for both, the lesser trade still waits, since it can't be known whose the cash is before the DVP has had its turn. That wait is now bounded.

Run again on four real validators, the buyer's payment settled in the first cycle, and the DVP in the second.

**Cost.** See [bug 151](bug-151-refused-for-want-of-a-backlog.md).

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. So a backlog may delay anyone's dated trades, which is [bug 287](bug-287-netting-waits-for-a-hostile-night.md).

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`, `TestNoNumberOfHostileMembersAtMidnightDelaysAStrangersFundedPayment`.
