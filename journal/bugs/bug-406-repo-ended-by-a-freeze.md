# Bug 406: a repo vanished while its bond was being repaid

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** Its seller lost USD 499,900.

**Cause.** Any refusal but a shortage ended a trade, even a debt.

**Fix.** The debt waits: see [the decision](../debts-outlast-obstacles.md).

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
