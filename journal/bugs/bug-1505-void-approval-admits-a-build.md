# Bug 1505: `build admit` takes an approval that is void

**Open.**

**Found by** an independent model-run test of upgrades, and one of access.

**How it shows.** An operator voids its urgent draft. `build admit` still takes it, and the build then vouches for results.

**Cause.** `Epoch.ApprovalOf` checks only the signatures and the serial.

**No fix was tried,** for lack of time. The command can't ask the chain, since it is for stalls. The ledger node should end an admitted approval that its ledger shows to be void, retracted or expired.

**Test.** `TestNoBuildIsAdmittedOnAnApprovalThatIsVoid` is expected to fail.
