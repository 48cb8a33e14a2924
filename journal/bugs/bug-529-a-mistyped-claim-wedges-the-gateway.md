# Bug 529: a mistyped claim wedges the gateway

An independent model-run test of the clients and the gateway found it. A request that named a `~claim-` ref which doesn't exist was never answered.

**Cause.** 'No such claim' was taken for a failure of the network, and tried again for ever. So was a search of a long history that ran out of time.

**Fix.** The list of open trades decides whether a claim is open. The history is asked only how it ended, and may fail.

**Cost.** A listing of the open trades.

**Test.** `TestARequestAboutAMistypedClaimIsAnswered`.
