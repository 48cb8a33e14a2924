# Bug 1711: an agent that is restored from its volume's snapshot can pay twice

**Open.**

**Found by** a model-run reading, while bug 1577 was mended.

**How it shows.** The agent pays after a snapshot of its volume is taken. A restart of the network undoes the start, the snapshot is restored, and the buyer has another account. The agent pays again. With no restart, a payment that was under way at the snapshot can be sent again if the folders go back too, or if its accounts had changed since.

**Cause.** The disk and the ledger are then just as if the agent had never paid.

**What was tried.** The tally of bug 1577 goes back with the snapshot. What is left is to distrust the log at every start, so that every restart of the network holds all locks for the owner's word. That was not built. The manual has the step to take after such a restore.

**Why no fix is possible by messages.** Take two pasts. In one the agent was stopped at the moment of the snapshot, with a message staged. In the other it went on, sent the message, and was restored before any answer came. Its disk, its folders and the ledger are the same in both, and it can't ask the payment system. In the first it must pay, and in the second it must not. So either it asks its owner after every stop, or it can be wrong after a snapshot. The payment system can tell, since the second order has the first one's message id and UETR.

**Test.** `TestALogFromASnapshotOfItsVolumePaysNothingTwice`, which is expected to fail.
