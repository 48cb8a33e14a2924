# Bug 727: a relay that was not ready for want of links did not say so

**Found by** an independent model-run test of the fix of bug 674, which caused it.

**How it showed.** A change waited, as it should, and every node was healthy and gave no reason.

**Cause.** Nothing reported why a relay withheld its Ready vote.

**Fix.** Its status gives that reason. It costs nothing.

**Test.** `TestAChangeWaitsUntilItsNewRelaysReachEachOther`
