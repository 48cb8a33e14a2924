# Bug 189: a trade that is postponed for a backlog of retries loses its bonds to a lesser one

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md).

**How it showed.** A `top` delivery of 100 had 50 bonds, and waited for 50 more that were behind 70,000 retries. A normal delivery took 10 meanwhile, and the `top` one was refused.

**Cause.** The second rule keeps a trade waiting for any backlog. But the reserve counted a candidate that the backlog could cover only while due trades were left over.

**Fix.** The reserve counts a due trade for as long as the second rule can keep it waiting.

**Cost.** The lesser trades wait with it.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
