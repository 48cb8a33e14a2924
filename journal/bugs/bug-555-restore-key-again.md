# Bug 555: `restore-key`, run again, asked for a replaced key

**Found by** an independent model-run test of the fix of bug 472.

**How it showed.** After the operator had replaced its restored key, the repeat failed, and told the operators to appoint the replaced one.

**Cause.** It took any other key in the table for the lost one.

**Fix.** The list follows only if the table's key is from before the restoration.

**Cost.** Nothing.

**Test.** `TestRestoringAgainBringsNoReplacedKeyBack`.
