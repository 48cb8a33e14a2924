# Bug 1732: a caution told a desk to instruct anew a trade that then settled again

**Found by** an independent model-run test of the fixes of `restart lost`, before any release.

**How it showed.** The seller had asked in vain to cancel, and the sale had settled. After the restart it was open again, and the buyer got 1,000 bonds of 500.

**Cause.** A request to cancel was taken for an end.

**Fix.** Only a trade that is known to have ended gets that advice. Of any other the caution says that it may settle again, and to wait for its end.

**Test.** `TestNothingIsToBeInstructedAnewForATradeThatMayNotHaveBeenCancelled`.
