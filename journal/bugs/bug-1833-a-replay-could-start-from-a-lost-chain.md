# Bug 1833: `build replay` could start from a checkpoint of a lost chain

**How it showed.** It was a lead of an independent model-run test of recovery, found by reading.

**The cause.** `ledger/replay-starts/` kept its checkpoints through a restart. A replay takes the oldest, even in place of the kept chain's of that height, and would then blame the build.

**The fix.** After a restart they are kept in a folder of its own, and the earlier ones are removed. So a replay reaches back only to the last restart, or else starts from the opening state.

`TestNoReplayStartsFromBeforeARestart`.
