# Bug 682: a hung ledger node on another machine is not replaced

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** With no standby, its validator counts it as linked for as long as it hangs, and `NoLedgerNode` doesn't fire. Nor is a local one replaced that loops while it opens its ledger.

**Cause.** [The watchdog](../hung-ledger-nodes.md) must be the process's parent. Only a disk that never answers is beyond any design.

**Mended in part.** A remote ledger node with no standby is pinged too. After 50 s without headway it loses its link, so `NoLedgerNode` fires, and the validator calls afresh. The wait doubles at each try at one height. If the old ledger node has not ended 30 s after the new link, its process exits, and the unit restarts it. An earlier try lacked that last step, and so replaced nothing.

**Cost.** A step that takes over 50 s is begun again, until the wait has doubled enough.

**Open.** One that hangs while it opens its ledger keeps its link, since opening has no bound and reports no headway. A process that is stopped can't exit. Both need a parent on that machine, with the watchdog. We did not build that: the link's TLS would have to pass through the parent.

**Tests.** `TestAHungRemoteLedgerNodeIsGivenUpThoughItHasNoStandby`, `TestAMachineWhoseLedgerNodeHangsEndsAtTheNextLink`. `TestARemoteLedgerNodeThatNeverOpensIsGivenUpThoughItHasNoStandby` is expected to fail.
