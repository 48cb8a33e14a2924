# Bug 1983: in a busy night, a desk's hold can cancel the release that it gave right behind it

**Open.** Found by an independent model-run test of the fix of bug 1855. The fixes of bugs 1596 and 1850 cause it together. No release has it.

**How it shows.** A member is rationed, and one request has a hold and then a release of a trade. The release is `cancelled`, and the trade stays on hold: 17 of 400 did. The answer is true, and a new release works.

**Cause.** The hold goes ahead in an envelope that has the time of its last row. The release follows with its own, earlier time.

**No fix has been tried.** To date the release later could lift another desk's hold. To give each hold its own time would take an envelope for each. The bugs that those two fixes mended let held trades settle, so they stay.

**Test.** `TestAHoldThatGoesAheadIsNotDatedAfterTheReleaseBehindIt` is expected to fail.
