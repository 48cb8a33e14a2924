# Bug 569: a node that has just woken calls a confirmed transfer unknown

**Found by** an independent model-run test of the fixes of bugs 436 and 437. What was queued during the pause counts as fresh word when it is read.

**How it shows.** For up to 0.6 s after a pause, a relay or an observer can call a transfer unknown that was confirmed meanwhile.

No fix has been tried, and no test shows it.
