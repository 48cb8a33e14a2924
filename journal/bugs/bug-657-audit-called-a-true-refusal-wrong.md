# Bug 657: the audit called a true refusal wrong

**Found by** the bench, for one row in 400,000.

**How it showed.** A dated delivery that entered after it was due ended as `short of securities`, and the audit said that it should have settled.

**Cause.** The clock was behind, so the trade was tried later, at its own place in its block. A later instruction of that block brought its bonds. The audit left out only credits of a later time, and those two have the same.

**Fix.** For a trade that never awaited its date, it also leaves out what a later instruction of its own block has credited.

**Test.** `TestATradeThatIsLeftToTheClockHasOnlyTheCreditsBeforeIt`. The run of 400,000 rows was not repeated.
