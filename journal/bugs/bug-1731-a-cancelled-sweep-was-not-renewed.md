# Bug 1731: given an export, the renewal left out a cancelled or held sweep

**Found by** an independent model-run test of the fixes of `restart lost`, before any release.

**How it showed.** After a restart the sweep was sent again, and withdrew EUR 24,000 in place of 4,000.

**Cause.** The fix of bug 1581 takes an instruction to have ended once its rows reach its amount. A sweep's amount is what stays.

**Fix.** Rows never end a sweep.

**Test.** `TestACancelledSweepIsRenewedWhateverItHasMoved`.
