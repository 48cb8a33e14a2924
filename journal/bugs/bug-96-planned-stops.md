# Bug 96: planned stops were reported as crashes

**Found by.** The outside check of the promises.

**How it showed.** A validator returned on an empty disk, went from relay to leaf to relay in a millisecond, and logged that its ledger node had ended by itself. And a validator that stopped because it lacked the new version, as it must, counted as crashed. Both broke the audit's `no-crash`.

**Cause.** The supervisor compared the role after it had changed back. The devnet took every end that it had not caused for a crash.

**Fix.** The engine counts its changes of role, and the supervisor compares the count. A devnet's validator that was never upgraded says so when it ends for want of a version, and no crash is recorded.

**Test.** `TestALedgerNodeThatEndsForAChangeOfRoleIsNotReportedAsFailed`, `TestAValidatorThatStopsForWantOfTheNewVersionHasNotCrashed`
