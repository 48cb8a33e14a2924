# Bug 726: two hopeless older trades had a top trade refused

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it showed.** Beside an old part that its buyer couldn't pay for, and an old group that no set could cover, a covered circle with a top trade was refused.

**Cause.** The part's claim dropped the circle, and was then given up. The group's claim now had no rival, so it was protected without a search, and kept the circle from coming back.

**Fix and cost.** Those of [bug 716](bug-716-a-vain-claim-refused-a-circle.md).

**Test.** The script `seniors`.
