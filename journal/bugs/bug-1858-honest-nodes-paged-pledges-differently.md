# Bug 1858: honest nodes ended a page of pledges at different places

**Found by** an independent model-run test of the fix of bug 1475, which caused it. No release had it.

**How it showed.** With 250 ms blocks, one node down, and more being pledged, `positions --pledged` of 180,000 rows failed as unconfirmed in 6 runs of 7.

**Cause.** The client now compares pages. A node ended one where a read of its present book had ended, which depends on the blocks after the listing's.

**Fix.** A page ends by the rows as of the listing's block. `ListHolders` counted its reads in the same way, and now counts positions.

**Test.** `TestAPageOfPledgesDoesNotDependOnLaterBlocks`.
