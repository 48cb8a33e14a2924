# Bug 1860: an approver with a prefix and all accounts got status 3 from an ordinary `void`

**Found by** an independent model-run test of the fix of bug 1823, which caused it. No release had it.

**How it showed.** The payment that awaited approval was cancelled, but the command was undecided, and so was each repeat.

**Cause.** The stand-in must go before the cancellation, and did so only if the `VOID` had been rejected. This key's is answered as a repeat.

**Fix.** A user sends it whenever the ref awaits approval.

**Test.** `TestAnApproversVoidOfWhatAwaitsApprovalStopsJointSignatures`.
