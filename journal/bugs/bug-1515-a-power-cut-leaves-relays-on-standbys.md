# Bug 1515: after a power cut, validators choose their standbys, and desks reach nobody

**Found by** an independent model-run test of the core.

**How it shows.** Four relays lost power, and each first machine was back 0.3 s before its standby. All four validators made the standby active. Desks know only the first machines, so no payment got a receipt until the standbys were restarted.

**Cause.** `supervisor.keepLedgerNode` gives the first machine a lead only for the first dial. After that each machine is dialled on its own schedule, and `Twins.Join` activates whichever links first.

**Fix.** When a standby answers and no ledger node is active, the first machine is called at once, and has a second to link. And it matters less who wins: see [the third design](../twins.md#third-design-shared-work). A first machine that stands by passes desks' calls on, and `addresses.csv` may give desks the standby's address.

**Cost.** If the first machine is down, a standby links a second later. Calls that are passed on share one address at the twin.

**Tests.** `TestADeskIsServedAfterAPowerCutOfAValidatorAndBothItsLedgerNodes`, `TestAFirstMachineThatStandsByPassesDesksOn`, `TestADeskFindsTheStandbyOfAFirstMachineThatIsGone`
