# Bug 581: a version starts though a standby that is down has the old build

**Found by** an independent model-run test of the fix of bug 517, on real processes.

**How it shows.** A validator restarts while its old standby is down, and says Ready. The standby later exits, so the next failure of its twin stops transfers.

**Cause.** A validator knows only the versions of the ledger nodes that it has heard since it started.

**Fix.** Each of a relay's two ledger nodes counts as of the oldest build until it has been heard. That holds up only a change of version, and the log names the ledger node.

**Cost.** A dead standby holds up a new version, as a dead validator does, until it runs or is taken out of the configuration.

**Test.** `TestAVersionWaitsForAStandbyThatHasNotBeenHeardAndNoOtherChangeDoes`
