# Bug 460: cash is in no statement

Independent model-run tests of the gateway and of the operator's tools found it. A replay from a Monday left the weekend's cash out of Monday's `camt.053`. The day of a migration had no `camt.053`.

**Cause.** A replay began at its date, and a day's period at the end of the last business day. Format 1 kept no postings of cash, so a period that began under it was skipped.

**Fix.** A replay begins where its day's period does. Before a period from format 1 is closed, its cash is read from the member's history.

**Cost.** That statement waits for a node that has the old history. Confirmations don't.

**Test.** `TestAReplayBeginsWithTheClosedDaysBeforeItsDate`, `TestTheDayOfAMigrationHasAllItsCashInOneStatement`.
