# Bug 639: after an obstacle, a trade lost its priority or missed its cut-off

**Found by** an independent model-run test of the fix of bug 617, which caused it.

**How it showed.** A normal sale got the bonds of one with top priority. Beside 100,000 other obstructed trades, one missed its cut-off 13 s after a suspension had ended.

**Cause.** Each was tried at its own alarm, which could be after the cut-off.

**Fix.** They wake together, at the latest before the cut-off, and go back to their queues.

**Cost.** Until it wakes such a trade can be passed over, like one that rests. With over 8,000 of them, rivals may wake apart.

**Test.** The ledger's script `obstacles`.
