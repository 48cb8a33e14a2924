# Bug 712: ten members can make a night's first block take over an interval

**Found by** us, with `BenchmarkWorstBlock/contests/10`.

**How it shows.** The block takes 2.1 s on an idle machine, where the aim is 2. On busy cores it has taken 6 s.

**Cause.** It is full of transfers that must all wait, and the first has the ledger add up two million trades that have just fallen due. That is outside the budget.

**Tried.** Fetching those trades from memory in batches, under [bug 598](bug-598-links-slowed-a-block.md). It gained nothing.

**Test.** Only that benchmark shows it, since tests never measure time.
