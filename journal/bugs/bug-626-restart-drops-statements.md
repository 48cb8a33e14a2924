# Bug 626: a restart drops a day's statements

An independent model-run test of the gateway's fixes found it. Of three days with 401 statements each, the day of a clean restart had none.

**Cause.** The fix of bug 451 counts a day's pages. The journal's records are read one over another, and left the count out at zero, so an earlier one came back.

**Fix.** Every field of the progress that can change is in every record. Two older fields had the same fault.

**Cost.** Longer records.

**Test.** `TestAHoldDoesNotWaitForADaysStatementsAndARestartRepeatsNone`, `TestEachRecordOfTheJournalHasAllOfTheProgress`.
