# Bug 1515: after a power cut, validators choose their standbys, and desks reach nobody

**Open.** Found by an independent model-run test of the core.

**How it shows.** Four relays lost power, and each first machine was back 0.3 s before its standby. All four validators made the standby active. Desks know only the first machines, so no payment got a receipt until the standbys were restarted.

**Cause.** `supervisor.keepLedgerNode` gives the first machine a lead only for the first dial. After that each machine is dialled on its own schedule, and `Twins.Join` activates whichever links first.

**Test.** `TestADeskIsServedAfterAPowerCutOfAValidatorAndBothItsLedgerNodes` is expected to fail. It depends on real time, so the suite passes either way.
