# Bug 639: after an obstacle, a trade lost its priority or missed its cut-off

**Found by** an independent model-run test of the fix of bug 617, which caused it.

**How it showed.** A normal sale got the bonds of one with top priority. Beside 100,000 other obstructed trades, one missed its cut-off 13 s after a suspension had ended.

**Cause.** Each was tried at its own alarm, which could be after the cut-off.

**A first fix failed.** It rounded the alarms, and put the trades back in their queues. Another such test showed that rivals still woke apart among over 8,000, and that a last call didn't net them.

**Fix.** There are no such alarms any more. A trade is filed under its obstacle, and [all are made fresh at the moment when that goes](../debts-outlast-obstacles.md). So are the trades that netting has left out for it, which had the same fault.

**Cost.** Protocol version 3, and one more index. A reinstatement gives the clock all of that member's trades at once.

**Test.** The ledger's script `obstacles`, and `TestTheSameHoldsOnATightDay`. In that script and in `debts`, trades now settle in the block that lifts their obstacle.
