# Bug 1573: `verify` passed statements with rows that are known to be wrong

**Found by** an independent model-run test of the fixes to the desk's commands.

**How it showed.** Statements of release 0.3 with the faults of bugs 1461 and 1480 verified with status 0. So did a new one whose repayment's `supply` was deleted.

**Cause.** `statement.Verify` took that release's form as it took a form that only says less.

**Fix.** A file that fits only that form has the warning, and status 4. The counts that are printed are the file's.

**Cost.** Such statements must be drawn up again.

**Test.** `TestAStatementOfRelease03WithAClosingLegAndARepaymentStillVerifies`.
