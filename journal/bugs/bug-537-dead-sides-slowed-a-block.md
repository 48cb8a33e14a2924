# Bug 537: one member's overdue sides made a block take 12 s

**Found by** a benchmark, while searching the ledger for work outside the budget.

**How it showed.** A million sides with eight keys each gave up together, and eight instructions searched them. A ledger node is taken for hung after 20 s.

**Cause.** A search passed every dead side in its way. That work could not be charged, since it differed between nodes.

**Fix.** A search ends such sides, which is the same on all nodes. A block's instructions end at most 4,096, and the clock the rest within its budget.

**Cost.** Protocol version 3. Such a side's ending comes before the instruction's outcome, and not at the block's end.

**Test.** The ledger's script `dead-sides`, and `BenchmarkWorstBlock/overdue-sides`.
