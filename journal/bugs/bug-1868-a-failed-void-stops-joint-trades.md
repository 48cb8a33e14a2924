# Bug 1868: a user's `void` that fails still stops joint trades under that ref

**Open.** Found by an independent model-run test of the fix of bug 1860, which caused it.

**How it shows.** A user who may not cancel a colleague's waiting payment voids its ref. That fails, but another member's trade of the same ref, which her firm signs jointly, is then `cancelled`.

**Cause.** The stand-in goes before the cancellation, and the ledger takes it since her prefix allows the ref.

**No fix has been tried.** It should go first only if the prefix bars the ref, which the client doesn't know. Bug 1860 was worse, since it struck the usual routine.

**Test.** `TestAVoidThatFailsStopsNoJointTrade` is expected to fail.
