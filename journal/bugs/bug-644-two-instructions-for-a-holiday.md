# Bug 644: two equal instructions for a holiday are both accepted

**Found by** an independent model-run test of the fix of bug 466.

**How it showed.** One side waited for a day that had become a holiday. Two instructions that fitted it were accepted, and the second stayed unmatched on a closed day.

**Cause.** The side counted as unmatched until the first one's match was reported.

**Fix.** The instructions on their way are counted against the sides. One that finds none left waits for their answers, since the ledger may refuse them.

**Cost.** That rejection comes a block later.

**Test.** `TestOnlyAsManyInstructionsGetAHolidayAsSidesHaveIt`.
