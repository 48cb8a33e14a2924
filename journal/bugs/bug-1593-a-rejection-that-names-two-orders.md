# Bug 1593: a rejection that named two orders returned the bonds

**Found by** an independent model-run test of the fix of [bug 1579](bug-1579-the-first-orders-rejection-returned-paid-bonds.md).

**How it showed.** One `pacs.002` acknowledged the second message, and rejected the first order by that order's own ids. The bonds went back, and the second order was paid.

**Cause.** A transaction took the id of the report's only group, and any one id of the last order was enough.

**Fix.** A rejection is unclear if it, or a group that is joined to it, names another order of the payment. A transaction that names its own message no longer borrows the group's id. Such a report stays in the inbox for the owner, even if it did mean the last order.

**Test.** `TestARejectionCountsOnlyIfItNamesTheLastOrderAndNoOther`.
