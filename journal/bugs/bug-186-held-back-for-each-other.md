# Bug 186: held back trades keep each other held back

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it.

**How it showed.** A buyer had 300 `high` DVPs whose bonds never came, and 300 small normal ones whose bonds came during a stranger's backlog. Two minutes later, on an idle ledger, none of those had settled. One member could set this up in its own accounts, and then delay strangers.

**Cause.** A trade that is held back leaves its position credited. With over 256 of those, the question about the reserve ran out of looks and assumed the worst, which held them all back again. Credited positions counted as a backlog, whatever had left them so.

**Fix.** Retries keep the rules in force only if they are left for want of time. So the rules run out, as for [bug 185](bug-185-a-large-day-jams.md).

**Cost.** Such trades still wait for up to 13 cycles after the backlog.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
