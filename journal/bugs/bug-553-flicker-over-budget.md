# Bug 553: a validator verifies a few signatures more than its budget

**Found by** a test of the simulator, once protocol version 3 had changed the chain's id, and so every draw. The test keeps its old schedule, in version 2.

**How it shows.** Under the attack `flicker`, seed 0, validator 0 has verified 127 signatures where the budget allows 122. No answer is wrong.

**Cause.** Not traced.

**Test.** `TestEveryAttackOnTheDefaultsKeepsThePromisedWaitOfTheProductionClient/flicker/version_3`, marked as expected to fail.
