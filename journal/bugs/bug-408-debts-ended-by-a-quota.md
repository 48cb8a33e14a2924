# Bug 408: a borrower could end its own closing leg

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** It filled its quota or its position, and the lender was never repaid. A payee at its quota lost a claim.

**Cause.** Any refusal but a shortage ended a trade, even a debt.

**Fix.** The debt waits: see [the decision](../debts-outlast-obstacles.md).

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
