# Bug 1555: no restart can use a backup that is older than both a handover and an earlier restart

**Open.** No fix was tried.

**How it showed.** An independent model-run test of the operators' tools took a backup, changed a stake, restarted, and later lost all ledgers. The draft failed with "its base is below the handover to epoch 1".

**The cause.** A restart can't drop an earlier restart, and so not the handovers before that either. But no handover that stays may be above its base.

**What it would take.** A handover that stays though its block is given up. That changes the terms of tables, in both verifiers. Until then, take a backup after each restart.

`TestABackupFromBeforeAHandoverAndARestartCanBeGoneOnFrom` is expected to fail.
