# Bug 187: netting gives a lesser trade what a due trade in parts would have had

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it.

**How it showed.** A `top` DVP in parts was in its seller's backlog, and the seller had half of the bonds. The buyer's normal payment took the cash for that part. The same happened to a trade that was too large to be netted.

**Cause.** In a backlog, a due trade with priority can be a candidate before it has been tried alone. The reserve leaves candidates to netting. But netting takes them only whole, had claims only for the parts of short trades, and leaves some candidates out altogether.

**Fix.** Due candidates have claims for their parts too. A candidate that netting can't take stays in the reserve.

**Cost.** In a backlog, a cycle numbers its candidates' positions twice.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`, `TestAPartWithPriorityKeepsOneLegWhenNettingBringsTheOther`.
