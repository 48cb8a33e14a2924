# Bug 640: the seller's amount is rejected while the gateway is behind

An independent model-run test of the fix of bug 629 found it. A trade was matched at another amount while the gateway was down. The buyer's cancellation with that amount was rejected, as it was before that fix.

**Cause.** The gateway learns the seller's amount only as it reports the match.

**Fix.** None yet. To take any amount within the tolerance cancelled a trade with one that neither side gave. To wait for the history, or for the list of open trades, would keep a later hold waiting too.

**Test.** `TestABuyerMayCancelWithTheSellersAmountBeforeTheMatchIsReported` is expected to fail.
