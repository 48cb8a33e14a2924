# Bug 1450: in a backlog, a close-out changed other endings

**Found by** an independent model-run test of the ledger's rules, and a model-run review.

**How it showed.** In a night, a defaulter's later `UNLOCK` ended as `cancelled`, and its later `CANCEL` overtook the close-out. A `REINSTATE` was refused, where an idle ledger settled it.

**Cause.** The clock counted the close-out as a revocation when it got there, and that also hit what the member had sent since. Requests about trades that were not yet due didn't wait for it.

**Fix.** In protocol version 5 [a close-out is a review on the clock](../close-out-as-a-review.md), and what could meet one of its trades awaits its turn. Version 4 keeps the bug.

**Tests.** `TestTheSameHoldsOnADayOfDefaults`, of whose 32 days 31 failed before, and the script `close-outs` of `TestScripts`.
