# Bug 143: one seller's backlog made a payment between two other members fail

**Found by.** A tester of the core, on real processes. [Bug 117's fix](bug-117-priority-in-a-backlog.md) caused it.

**How it showed.** A seller had 25,000 due trades of `top` priority, and behind them a DVP for USD 1. Its buyer was to pay B 100, and B to pay C that 100, all at the same time and without waiting. The buyer's payment settled a cycle late, and B's ended as `short of cash`.

**Cause.** The buyer's payment was held back for the DVP, and stayed due. But the due trades that needed what it brought still got their only try.

**Fix.** A cycle follows what the trades that are held back would credit, through its other trades. A due trade that is short of such a position [stays due](../../docs/specification/lifecycle.md#the-settlement-clock) too.
The fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md) has since replaced this rule by a more general one.

**Cost.** While any dated trade has priority, a cycle goes once more through its candidates. A trade that will fail anyway may be refused later, and uses a turn of its member's in each cycle meanwhile. The delay itself was [bug 149](bug-149-a-sellers-backlog-delays-others.md).

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
