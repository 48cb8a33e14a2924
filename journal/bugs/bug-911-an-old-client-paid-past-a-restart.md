# Bug 911: a client of 0.2 paid past a restart

**How it showed.** After a restart on version 3, `transfer` of release 0.2 timed out, and its 500,000 bonds had moved. Nobody at that desk had heard of the receipts that were undone.

**The cause.** A node refused a submission only if its header named another restart. That release, like curl, gives none.

**The fix.** A missing header counts as 0.

`TestAfterARestartOnlyACallerThatNamesItMaySubmit`.
