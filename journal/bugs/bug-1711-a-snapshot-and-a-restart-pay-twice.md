# Bug 1711: an agent that is restored from its volume's snapshot can pay twice

**Open.**

**Found by** a model-run reading, while bug 1577 was mended.

**How it shows.** The agent pays after a snapshot of its volume is taken. A restart of the network undoes the start, the snapshot is restored, and the buyer has another account. The agent pays again. With no restart, a payment that was under way at the snapshot can be sent again if the folders go back too, or if its accounts had changed since.

**Cause.** The disk and the ledger are then just as if the agent had never paid.

**What was tried.** The tally of bug 1577 goes back with the snapshot. What is left is to distrust the log at every start, so that every restart of the network holds all locks for the owner's word. That was not built. The manual has the step to take after such a restore.

**Test.** `TestALogFromASnapshotOfItsVolumePaysNothingTwice`, which is expected to fail.
