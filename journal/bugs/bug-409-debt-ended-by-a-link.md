# Bug 409: a failed link ended a custodian's repo

**Found by** an independent model-run test of execution.

**How it showed.** Cancelling a linked cent ended a closing leg of USD 990,100.

**Cause.** Only trades of two members were spared. A revoked key had the same flaw.

**Fix.** A debt goes on hold in both cases.

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
