# Bug 1437: nothing can end a suspended member's lock whose agent is lost

**Open.**

**Found by** a model-run review of the known issues.

**How it shows.** An agent loses its secrets while a lock is being paid, and either side is suspended. The seller's `unlock --unpaid` is then refused, a `CANCEL` comes too late, and the bonds stay in the vault until the member is reinstated. They can never go back to the seller without the secret, though the buyer can give them back once they are delivered.

**Cause.** Once a payment has started, only a secret or the seller can end the lock. A suspension stops the seller, so that a defaulter can't give bonds away.

**What was considered.** To let the suspended seller waive would allow just that. To let the lock expire would return bonds that may have been paid for. The cure is an order of a supervisor and the operators that delivers or returns. That is a new instruction, with its encoding, receipts and clients, and it has not been built. An agent that has lost only its log is no longer such a case: its owner can [decide the lock](../../docs/outside.md#what-it-cant-decide).

**Test.** `TestASuspendedMembersLockCanBeEndedWithoutItsAgent`, which is expected to fail.
