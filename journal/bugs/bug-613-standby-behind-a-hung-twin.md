# Bug 613: a standby that was behind never replaced a hung twin

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** No takeover came in 70 s, and no receipt.

**Cause.** Only a current standby could take over, and it could catch up only from the twin that hung.

**Fix.** After 6 s of silence any standby takes over, and catches up from the other relays.

**Cost.** A sound ledger node that is busy with one job for 6 s gives way even to an empty standby, until it has opened its ledger again.

**Test.** `TestWhenTheActiveLedgerNodeIsReplaced`, which had expected the hung one to stay for an hour.
