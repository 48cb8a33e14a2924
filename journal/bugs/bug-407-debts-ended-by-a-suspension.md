# Bug 407: a passing suspension ended debts

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A suspended buyer kept the bonds and their coupon.

**Cause.** Any refusal but a shortage ended a trade, even a debt.

**Fix.** The debt waits: see [the decision](../debts-outlast-obstacles.md).

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
