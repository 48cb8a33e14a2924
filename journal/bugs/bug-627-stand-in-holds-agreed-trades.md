# Bug 627: a waiting cancellation holds an agreed trade

An independent model-run test of the gateway's fixes found it. A cosigned transfer, a trade that the member had asked to cancel before, and a repo that had opened while the gateway was down were held for good.

**Cause.** The fix of bug 577 went by the gateway's entry, which can lag, and by too simple a test of who must agree.

**Fix.** The nodes are asked for the trade's present step, and the test is the ledger's own.

**Cost.** One question before such a hold. If it fails, the trade is held.

**Test.** `TestAWaitingCancellationHoldsNoTradeThatItCouldNotEnd`.
