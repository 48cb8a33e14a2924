# Bug 1555: no restart can use a backup that is older than both a handover and an earlier restart

**Open** if the version, the parameters or the operators have changed too.

**How it showed.** An independent model-run test of the operators' tools took a backup, changed a stake, restarted, and later lost all ledgers. The draft failed with "its base is below the handover to epoch 1".

**The cause.** A restart can't drop an earlier restart, and so not the handovers before that either. But no handover that stays may be above its base.

**The fix.** A handover before an earlier restart may stay though its block is given up, in both verifiers. The new restart gives up every block of its table anyway. Release 0.3 refuses such a restart.

**What remains.** The ledger takes its version, its parameters and its operators from the new table. It can't skip the steps of an upgrade, and may lack the operators as members. So if those differ from the base's, the draft refuses, and says why. The new table would have to take them from the base's epoch, as a restart that carries handovers does. But `Epoch.Restart` sees only the table that it replaces, and the signers would be other operators than those who then hold office.

`TestABackupFromBeforeAHandoverAndARestartCanBeGoneOnFrom`, `TestTransfersResumeFromABackupThatIsOlderThanAHandoverAndARestart`, and on real processes `TestANetworkIsRestartedAtItsOriginAndLaterFromBeforeAHandoverAndARestart`. `TestABackupFromBeforeNewOperatorsAndARestartCanBeGoneOnFrom` is expected to fail.
