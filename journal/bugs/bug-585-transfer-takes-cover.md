# Bug 585: a transfer takes a due trade's cover in a backlog

**Found by** an independent model-run test of the fix of bug 573, which caused it.

**How it shows.** In a backlog, a transfer can take a due trade's cover, if a coupon completes that cover, or its sender has no room for more open instructions.

**Cause.** `isCredited` counts trades and not payouts. And a transfer that has no room to wait goes ahead of the clock.

No fix has been tried, and no test shows it.
