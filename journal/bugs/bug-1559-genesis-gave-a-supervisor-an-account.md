# Bug 1559: `genesis` founded a network that no relay could start, if a supervisor had an account

**Found by** an independent model-run test of the operators' tools.

**How it showed.** `genesis` took a supervisor's holding, with status 0. Every relay's `init` then refused the opening state.

**Cause.** Only the ledger checked that rule, as it opened.

**Fix.** `genesis` refuses the line, and names the member.

**Test.** `TestASupervisorOpensWithNoAccount`.
