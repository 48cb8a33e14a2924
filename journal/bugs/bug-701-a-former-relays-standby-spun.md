# Bug 701: the standby of a former relay took a whole core

**Found by** an independent model-run test of standbys, on real processes.

**How it showed.** An archive with twins was made a leaf. Its standby went from 1% of a core to over 75%, also after a restart.

**Cause.** Its validator's final height kept rising, so it set a deadline for catching up. Only a relay acts on that, so the deadline stayed in the past.

**Fix.** Only a relay has that deadline. It costs nothing.

**Test.** `TestTheStandbyOfAFormerRelayLeavesNoDeadlineInThePast`
