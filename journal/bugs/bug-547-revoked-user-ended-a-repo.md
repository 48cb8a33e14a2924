# Bug 547: revoking a user ended a custodian's repo

**Found by** an independent model-run test of the core.

**How it showed.** The closing leg between two of its clients ended as `cancelled`, and the lender was never repaid.

**Cause.** A revocation cancelled whatever only one member had agreed to.

**Fix.** A debt or a matched trade goes on hold instead.

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
