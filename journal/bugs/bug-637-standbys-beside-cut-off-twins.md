# Bug 637: standbys that needed each other never linked beside cut-off twins

**Found by** an independent model-run test of the fix of bug 615, on real processes.

**How it showed.** Three of four first machines lost their peers, and still followed their standbys. The twins changed places without end, and no receipt came in 45 s. With two, transfers waited up to 15 s.

**Cause.** A validator passed calls on to its standby only while its first machine was down.

**Tried, and undone.** Passing calls on once a standby had kept its peers for 6 s mended the case of two. But after each first machine in turn had been cut off for 14 s, all four relays stayed on standbys that no desk knew.

**Fix and cost.** The choice between twins has [a new rule](../twins.md).

**It came back** as [bug 1517](bug-1517-the-chain-stalls-beside-a-ready-standby.md), and is mended by [the third design](../twins.md#third-design-shared-work).

**Tests.** `TestRowsAreOnTimeThoughNeededFirstMachinesStillAnswerTheirValidators`, `TestADeskGetsItsReceiptIfEitherTwinOfEachRelayCanWork`
