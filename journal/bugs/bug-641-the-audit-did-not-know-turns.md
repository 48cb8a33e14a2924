# Bug 641: the audit called a transfer that awaited its turn a broken promise

**Found by** a run of the bench that was to measure what the fixes cost: 16 validators, 20,000 rows a second, and no faults.

**How it showed.** `tidelab bench` failed three runs of three, with about 1,000 steps that "its terms don't allow", and a few refs that nothing had used.

**Cause.** The fix of bug 415. In version 3 any transfer can await its turn. The audit didn't know that step, and the bench recorded no steps of an immediate row. No test ran the bench with a backlog.

**Fix.** The bench records every row's steps. Both checkers allow the step, and the audit asks that an immediate row then ends as of the block in which it began to wait.

**Test.** Two cases of `TestDoctoredRecordsBreakExactlyTheirPromises`.
