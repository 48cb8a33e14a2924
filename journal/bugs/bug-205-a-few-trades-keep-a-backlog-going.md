# Bug 205: a few new trades keep a backlog going

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it.

**How it showed.** In a test, a member's postponed payments just filled a cycle. One new trade every two seconds kept them postponed, and the rules for a backlog in force for everyone.

**Cause.** A new trade goes behind the postponed ones, so the cycle had no turn for it. That counted as a new backlog, which postponed the others again.

**Fix.** What a member has left starts a backlog only if at least half of its turns in that cycle went to trades that were not postponed.

**Cost.** A real backlog that begins behind its member's postponed trades is noticed a round later.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
