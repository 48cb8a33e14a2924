# Bug 639: after an obstacle, a trade lost its priority or missed its cut-off

**Found by** an independent model-run test of the fix of bug 617, which caused it.

**How it showed.** A normal sale got the bonds of one with top priority. Beside 100,000 other obstructed trades, one missed its cut-off 13 s after a suspension had ended.

**Cause.** Each was tried at its own alarm, which could be after the cut-off.

**Fix.** They wake together, at the latest before the cut-off, and go back to their queues.

**Open.** Another such test showed two remains. With over 8,000 of these trades, rivals wake apart, and priority is lost. And the fix requeues a trade as not fresh, so a last call doesn't net it: `TestASwapIsNettedIfItsObstacleGoesBeforeItGivesUp` is expected to fail. We kept the fix, since without it priority was lost after any obstacle, and before bug 617's fix such a trade just ended. What is left to try is to wake them when their obstacle goes, and not by alarms.

**Test.** The ledger's script `obstacles`.
