# Bug 598: one member's links or contests made a block take many seconds

**Found by** the benchmark of the worst block, after a lead of an independent model-run test of execution.

**How it showed.** A full block of trades that each came after a chain of 64 took 9 s on busy cores. One of transfers beside 32 hopeless trades took 6.5 s in a backlog.

**Cause.** Both searches lay outside the clock's budget. So did the claims that a release frees.

**Fix.** A block may spend a quarter of a budget on all three. Further such instructions await their turn.

**Cost.** Protocol version 3. That member can now put the clock behind instead.

**What is left.** On an idle machine, `BenchmarkWorstBlock/contests/10` takes 2.1 s, where the aim is 2. That is a full block of transfers which must all wait, as two million trades fall due. On busy cores it has taken 6 s. Fetching those trades from memory in batches gained nothing.

**Test.** The ledger's script `turns`, and `BenchmarkWorstBlock`.
