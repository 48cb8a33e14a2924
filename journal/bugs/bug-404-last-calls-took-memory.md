# Bug 404: last calls held up every transfer

**Found by** an independent model-run test of execution.

**How it showed.** After a night of 450,000 short payments, 60,000 last calls delayed a stranger by 20 s.

**Cause.** Each window took memory for all queued trades, and paid only for its own.

**Fix.** A last call's window takes memory for its own.

**Cost.** None. No result changes.

**Test.** `TestALastCallsWindowTakesMemoryOnlyForItsOwnTrades`.
