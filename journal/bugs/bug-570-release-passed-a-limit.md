# Bug 570: releasing a trade paid its claims past a user's limits

**Found by** an independent model-run test of the fix of bug 410, which caused it.

**How it showed.** A user who may give no cash released a delivery, and USD 50,000 left.

**Cause.** The release was judged by the trade's terms alone.

**Fix.** A release by a user with limits leaves the payer's hold on the claims.

**Cost.** Those need their own release.

**Test.** The ledger's script `users-debts`.
