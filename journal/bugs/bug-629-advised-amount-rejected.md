# Bug 629: a cancellation with the advised amount is rejected

An independent model-run test of the gateway's fixes found it. A buyer repeated the seller's amount from its status. The status of a cancelled trade also went back to the buyer's own.

**Cause.** The fix of bug 493 left out the check of requests, and endings.

**Fix.** A buyer's request may give any amount within the tolerance. The entry keeps the seller's.

**Cost.** A slip within the tolerance is not noticed.

**Test.** `TestABuyerMayCancelWithEitherAmountAndIsToldTheSellers`.
