# Bug 443: after the second way back from a bad upgrade, a fresh ledger never started

**How it showed.** An independent model-run test of running and upgrading nodes found it. It exited at every start with "disagrees with the final chain".

**The cause.** With no checkpoint, a ledger node replays a short chain from the opening positions, and so met the faulty build's blocks.

**The fix.** If that replay disagrees, and the chain is long enough to have checkpoints, it logs the error and fetches one.

**The cost.** A faulty build that is started afresh now shows its fault only at a new block.

`TestALedgerThatIsStartedAfreshWaitsForACheckpointIfItCannotReplay`.
