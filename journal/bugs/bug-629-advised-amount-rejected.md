# Bug 629: a cancellation with the advised amount is rejected

An independent model-run test of the gateway's fixes found it. A buyer repeated the seller's amount from its status. The status of a cancelled trade also went back to the buyer's own.

**Cause.** The fix of bug 493 left out the check of requests, and endings.

**Fix.** The entry keeps the seller's amount, and a request may give either. A first try took any amount within the tolerance, and a second test cancelled a trade with one that neither side gave.

**Cost.** None.

**Test.** `TestABuyerMayCancelWithEitherAmountAndIsToldTheSellers`.
