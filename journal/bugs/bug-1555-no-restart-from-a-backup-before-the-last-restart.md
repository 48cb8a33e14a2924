# Bug 1555: no restart can use a backup that is older than both a handover and an earlier restart

**Open** if the version has changed too, or a new operator is no founding member.

**How it showed.** An independent model-run test of the operators' tools took a backup, changed a stake, restarted, and later lost all ledgers. The draft failed with "its base is below the handover to epoch 1".

**The cause.** A restart can't drop an earlier restart, and so not the handovers before that either. But no handover that stays may be above its base.

**The fix.** A handover before an earlier restart may stay though its block is given up, in both verifiers. The new restart gives up every block of its table anyway. Release 0.3 refuses such a restart.

The first fix refused any change of the parameters or the operators. That was more than the ledger needs: it takes both from the new table in one step, as at the end of any handover. So those are allowed too. In 48 simulated runs, with the backup at each step of such a change, transfers resumed and every proof was judged rightly.

**That has a fault of its own,** as an independent model-run test found. If the new operators were suspended in the old ledger, nobody can govern afterwards, not even to reinstate them. One that has replaced its key must do so again with the old one. A draft can't see the ledger, so it only warns. We kept the fix, since without it that backup gives no network at all. No test shows this yet.

**What remains.** The ledger can't skip the steps of an upgrade, and may lack a new operator as a member. The table doesn't show when a member was admitted, so only founding members and the base's operators count as sure. Otherwise the draft refuses, and says why. The new table would have to take the version and the operators from the base's epoch, as a restart that carries handovers does. But `Epoch.Restart` sees only the table that it replaces, and the signers would be other operators than those who then hold office.

`TestABackupFromBeforeAHandoverAndARestartCanBeGoneOnFrom`, `TestABackupFromBeforeNewOperatorsAndARestartCanBeGoneOnFrom`, `TestTransfersResumeFromABackupThatIsOlderThanAHandoverAndARestart`, and on real processes `TestANetworkIsRestartedAtItsOriginAndLaterFromBeforeAHandoverAndARestart` and `TestANetworkIsRestartedFromBeforeNewOperatorsAndParametersAndARestart`. `TestABackupFromBeforeAnOperatorsAdmissionAndARestartCanBeGoneOnFrom` is expected to fail.
