# Bug 640: the seller's amount is rejected while the gateway is behind

An independent model-run test of the fix of bug 629 found it. A trade was matched at another amount while the gateway was down. The buyer's cancellation with that amount was rejected, as it was before that fix.

**Cause.** The gateway learns the seller's amount only as it reports the match.

**Fix.** Before it rejects a buyer's request that gives an amount, the gateway asks the nodes for its open trades with that seller. The request waits for the answer, unless a hold of the same trade is behind it: then it is rejected after half a second, with words that say so. A first try took any amount within the tolerance, and cancelled a trade with one that neither side gave.

**Cost.** One listing in each turn that has such a request.

**Test.** `TestABuyerMayCancelWithTheSellersAmountBeforeTheMatchIsReported`.
