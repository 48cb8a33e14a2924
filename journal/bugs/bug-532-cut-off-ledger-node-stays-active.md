# Bug 532: a standby never replaced a ledger node that was cut off from its peers

**Found by** an independent model-run test of the core.

**How it showed.** The active ledger node kept its link to the validator but lost its peers. The chain needed it, and stalled with the standby ready.

**Cause and first fix** are those of [bug 513](bug-513-standbys-never-link.md).

**It came back** as [bug 1517](bug-1517-the-chain-stalls-beside-a-ready-standby.md), and is mended by [the third design](../twins.md#third-design-shared-work).

**Tests.** `TestRowsAreOnTimeThoughNeededFirstMachinesStillAnswerTheirValidators`, `TestAStandbyTakesOverFromALedgerNodeThatIsCutOffFromItsPeers`
