# Bug 452: a hold is never sent

An independent model-run test of the gateway found it. A hold that was taken under an expired user's key was never accepted under the new one. After a long absence, another waited for ever for its trade's receipt.

**Cause.** The request's ref ended in the old user's number. Nodes that have pruned an open trade's steps give no receipt until it ends.

**Fix.** A request whose ref can't be sent gets a new one with the same mark. A trade that nodes list as open, with the same terms, counts as arrived.

**Cost.** The second takes 3 s, and a listing of the open trades.

**Test.** `TestAHoldThatWasTakenUnderAnOldKeyIsAnsweredUnderTheNew`, `TestATradeWhoseStepsArePrunedCanBeStopped`.
