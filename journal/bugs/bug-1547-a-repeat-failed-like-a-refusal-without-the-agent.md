# Bug 1547: with the agent down, a repeat failed like a refusal

**Found by** an independent model-run test of the clients.

**How it showed.** `deliver --agent-url`, and a file with a lock, were run again while the agent was stopped. Both had status 1, though their trades were open or had settled.

**Cause.** The agent is asked before the ledger, and of its failures only a timeout counted as no answer.

**Fix.** Any failure to get the hashes gives status 3, a mistyped URL too. The receipts still come only once the agent is back, or with the hashes given.

**Test.** `TestARepeatIsUndecidedWhileTheAgentIsDown`
