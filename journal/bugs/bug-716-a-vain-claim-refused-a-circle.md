# Bug 716: an older trade that could not settle had a circle refused

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it showed.** An old purchase in parts kept its buyer's cash out of netting, and then got nothing: an earlier trade took the bonds, or a cent was missing. A covered circle that didn't wait was refused.

**Cause.** We took a senior's claim for exact, but it can't foresee the drain. And nothing was netted after that drain.

**Fix.** If a window with seniors has put a trade off, the cycle nets again after the drain, without their claims, before it refuses anything. That replaces a guess at whether the buyer could pay.

**Cost.** Such a cycle nets twice. A younger trade that can settle alone does so in the drain, and may take what the circle would have had.

**Test.** The script `seniors`.
