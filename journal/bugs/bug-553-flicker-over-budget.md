# Bug 553: a validator verifies a few signatures more than its budget

**Found by** a test of the simulator, once protocol version 3 had changed the chain's id, and so every draw.

**How it shows.** Under the attack `flicker`, seed 0, validator 0 has verified 127 signatures where the budget allows 122. No answer is wrong.

**Cause.** The test's. We listed each check with its caller. The validator had been cut off for 27 s, and its ledger node fetched 26 blocks. A validator verifies each such block that it is told of, so that a faulty ledger node can't lead it astray. The budget had no allowance for that, and in version 2 slack hid it.

**Fix.** The budget allows one proof for each height that a ledger node which has caught up in bulk reports ahead of its validator.

**Test.** `TestEveryAttackOnTheDefaultsKeepsThePromisedWaitOfTheProductionClient/flicker`, in both versions.
