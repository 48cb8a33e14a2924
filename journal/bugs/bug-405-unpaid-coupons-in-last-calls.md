# Bug 405: unpaid coupons put the clock behind

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** 4,096 unpaid coupons and 11,000 last calls put the clock 75 s behind.

**Cause.** Every moment tried every due payout.

**Fix.** A last call leaves out those that await cash. They are still tried in every block.

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-405`.
