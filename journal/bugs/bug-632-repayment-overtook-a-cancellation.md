# Bug 632: a repayment overtook the cancellation of the one before it

**Found by** an independent model-run test of the fix of bug 415, which caused it.

**How it showed.** In a backlog an issuer cancelled a repayment and announced another. That was refused as `the bond is being repaid`. In six of 4,000 random days, a second cancellation overtook the first too.

**Cause.** The cancellation now awaited its turn, but a new payout was judged at once.

**Fix.** In a backlog the clock judges whether a payout has room, at its place on the agenda. A cancellation waits behind an earlier one.

**Cost.** Until then a bond can have eight payouts open.

**Test.** The ledger's script `contests`, and the contested random days, which now announce payouts again.
