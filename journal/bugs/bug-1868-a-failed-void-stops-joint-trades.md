# Bug 1868: a user's `void` that fails still stops joint trades under that ref

**Found by** an independent model-run test of the fix of bug 1860, which caused it.

**How it showed.** A user who may not cancel a colleague's waiting payment voids its ref. That fails, but another member's trade of the same ref, which her firm signs jointly, is then `cancelled`.

**Cause.** The stand-in goes before the cancellation, and the ledger takes it since her prefix allows the ref.

**Fix.** While something awaits approval under the ref, the ledger takes a stand-in only from a key that may cancel that. The client could not have decided it, since it doesn't know the key's rights.

**Test.** `TestAVoidThatFailsStopsNoJointTrade`
