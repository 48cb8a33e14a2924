# Bug 596: a `camt.053` covers history that was given up

A model's reading of the fixes of bugs 460 and 563 found it. If `--refs-since` gave up a part of the migration's day, that day's statement lacked the cash of that part, and so had a false opening balance.

**Cause.** The gateway reads that day's cash from the history, which shows such blocks as empty.

**Fix.** Unless an outcome from before the day was kept, the statement's `FrDtTm` is the time of the first kept outcome, or else of the migration. The log says so.

**Cost.** Cash that was given up is in no statement.

**Test.** `TestACashStatementClaimsNoTimeWhoseHistoryWasGivenUp`.
