# Bug 1434: an agent that was cut off said that it was healthy

**Found by** an independent model-run test of the public interfaces.

**How it showed.** Behind a firewall, `/health` said 200 while a lock waited for eight times its patience.

**Cause.** It judged only the locks that it had seen, and counted their age from its own start.

**Fix.** It fails once no new block has come for its patience. A lock's age counts from its block.

**Test.** `TestAnAgentThatIsCutOffIsNotHealthy`.
