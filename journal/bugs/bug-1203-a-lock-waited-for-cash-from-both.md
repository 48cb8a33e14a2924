# Bug 1203: a locked trade was listed as waiting for "cash from both"

**Found by** a model-run trial as a custodian.

**Cause.** `tidewater trades` had no words for a lock's two steps, and showed no outside amount. A clerk could have taken that for a call to pay by hand.

**Fix.** It names the agent and the step, and gives the amount as `outside`.

**Test.** `TestALockedTradeIsListedAsWaitingForItsAgent`.
