# Bug 1733: after a second restart, a renewal named a ref twice

**Found by** an independent model-run test of the fixes of `restart lost`, before any release.

**How it showed.** `submit` refused the whole file.

**Cause.** A release was voided for its trade, and again because the first renewal's void of it was lost.

**Fix.** Each ref is voided once.

**Test.** `TestARenewalNamesNoRefTwice`.
