# Bug 583: a file that is run again after a holiday leaves a side unmatched

**Found by** an independent model-run test of the fix of bug 485.

**How it shows.** If a file with two equal sides is run again after their day has become a holiday, the line that has matched already can keep the other from matching.

**Cause.** `meetEarlierSides` also adapts lines whose refs are used. No fix has been tried, and no test shows it.
