# Bug 1201: serve signed a lock with made-up hashes

**Found by** a model-run trial as a custodian.

**Cause.** A line without hashes gets two placeholders, which `submit` replaces with the agent's. `serve` shared the reader but not that step. It signed the placeholders, used up the ref, and answered `open`. No payment could follow, and a program could get real hashes only by encoding the deal itself. The agent also had `serve`'s default port.

**Fix.** `serve` takes `--agent-url`, and without it refuses such a line. The agent's port is 7411.

**Test.** `TestTheServiceSignsOnlyHashesThatAnAgentHasGiven`.
