# Bug 1869: a barred first machine doesn't give way to an approved standby of release 0.3

**Open.** Found by an independent model-run test of the fix of bug 1802. Release 0.3 has no such takeover at all.

**How it shows.** A first machine gets this release before that is approved, and its standby of 0.3 restarts. The first machine takes over, stays, and can't vouch. If the chain needs that relay, it stalls.

**Cause.** A standby of 0.3 is passed no desks' calls, so the referee never prefers it to a first machine that answers.

**No fix has been tried.** It is a choice between the chain's need and the desks' reach.

**Test.** `TestABarredFirstMachineGivesWayToAReleasedStandby` is expected to fail.
