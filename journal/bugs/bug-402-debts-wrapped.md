# Bug 402: one member's debts crashed every ledger node

**Found by** an independent model-run test of execution.

**How it showed.** 131,072 huge payments in a backlog, and a cancellation, ended in `index out of range`.

**Cause.** The agenda kept unspent credits for every figure. Their sum for debts wrapped to 0, and the figure was forgotten.

**Fix.** Only positions have credits, and a position bounds their sum. Nothing read the others.
What a position owes wrapped too, so that its trades could pass for funded. Those sums now have two words.

**Cost.** Eight more bytes in each slot of the tables of debts. Protocol version 2 still reads only the low word.

**Test.** `TestDebtsAheadOfTheClockMayAddUpToMoreThanAWord`, `TestAPositionThatOwesMoreThanAWordFundsNothing`.
