# Bug 583: a file that is run again after a holiday leaves a side unmatched

**Found by** an independent model-run test of the fix of bug 485.

**How it shows.** If a file with two equal sides is run again after their day has become a holiday, the line that has matched already can keep the other from matching.

**Cause.** `meetEarlierSides` also adapts lines whose refs are used. Its index also kept only 32 equal sides, so the 33rd stayed unmatched even in a first run.

**Fix.** It passes over a line that is open or has a receipt, and keeps every side whose day has become a holiday.

**Cost.** One question to the nodes for each line that meets such a side.

**Test.** `TestAFileThatIsRunAgainAfterAHolidayMatchesAllEqualSides`.
