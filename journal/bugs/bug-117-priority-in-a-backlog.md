# Bug 117: priority was ignored when more trades fell due than a cycle takes

**Found by.** A tester of the core, on real processes.

**How it showed.** 30,500 trades fell due at once. A member's normal payment was among the 24,576 of the first cycle, and took the cash of its payment of `top` priority, which was not.

**Cause.** Each member's due trades were taken by time and age, and only then sorted by priority. Nothing gave way to a due trade that had not been taken.

**Fix.** A member's due trades are taken by priority. A DVP is in its seller's timetable, so that is not enough for its buyer. A new index has the dated trades with priority by the positions that they debit, and nothing of lower priority passes one that a cycle has left behind.

Run again on four real validators, the payment of `top` priority settled in the first cycle of the 30,500, and the normal one waited for cash.

**Cost.** 80 bytes for each dated DVP with priority. A due trade that waits for a seller's backlog uses up a turn of its own member's in each cycle meanwhile.
So a seller's backlog could delay its buyer's lesser trades with others, for as long as the seller has more due trades of at least that DVP's priority ahead of it than its turns take. That was [bug 149](bug-149-a-sellers-backlog-delays-others.md), and it caused [bug 143](bug-143-refused-for-a-held-back-trade.md).

**Test.** `TestTheTradeWithPriorityGetsTheCashThoughManyFallDueAtOnce`, `TestALedgerThatUndoesBlocksKeepsToOneThatIsRestoredInABacklog`
