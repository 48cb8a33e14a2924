# Bug 682: a hung ledger node on another machine is not replaced

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** With no standby, its validator counts it as linked for as long as it hangs, and `NoLedgerNode` doesn't fire. Nor is a local one replaced that loops while it opens its ledger.

**Cause.** [The watchdog](../hung-ledger-nodes.md) must be the process's parent. Only a disk that never answers is beyond any design.

**Fix.** None has been built. `tidewater ledger-node` could start a child under that same watchdog.

**Tried.** We had the validator end the link after 30 s without an answer, and the test below passed. We did not keep that, since it replaces nothing: by its code, that machine starts the next ledger node only once the last has ended. And it would interrupt one that is only slow.

**Test.** `TestAHungRemoteLedgerNodeIsGivenUpThoughItHasNoStandby` is expected to fail.
