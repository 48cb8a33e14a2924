# Bug 553: a validator verifies a few signatures more than its budget

**Found by** a test of the simulator, once protocol version 3 had changed the chain's id, and so every draw.

**How it shows.** Under the attack `flicker`, seed 0, validator 0 has verified 127 signatures where the budget allows 122. No answer is wrong.

**Cause.** The test's. We listed each check with its caller. The validator had been cut off for 27 s, and its ledger node fetched 26 blocks. A validator verifies each such block that it is told of, so that a faulty ledger node can't lead it astray. The budget had no allowance for that, and in version 2 slack hid it.

**Fix.** The budget allows a validator the certificates of each block that its ledger node reports ahead of it, once, and only if that ledger node has itself verified every one of them in bulk.
A first fix allowed three checks for any height that was reported early, for ever after one bulk fetch. That was more than the cause called for.

**Test.** `TestEveryAttackOnTheDefaultsKeepsThePromisedWaitOfTheProductionClient/flicker`, in both versions.
