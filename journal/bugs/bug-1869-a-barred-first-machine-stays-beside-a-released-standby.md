# Bug 1869: a barred first machine didn't give way to an approved standby of release 0.3

**Found by** an independent model-run test of the fix of bug 1802. Release 0.3 has no such takeover at all.

**How it showed.** A first machine got this release before that was approved, and its standby of 0.3 restarted. The first machine took over, stayed, and couldn't vouch. The chain needed that relay, and stalled.

**Cause.** A standby of 0.3 is passed no desks' calls, so the referee never preferred it to a first machine that answers.

**Fix.** It does once the chain has stalled for want of ledger nodes, since a desk then gains nothing by reaching the first machine. The case now pays in 2.1 s, where it had no receipt in 30 s.

**Cost.** If the stall was another relay's doing, desks lose this relay all the same, until its standby is restarted. That is so after any takeover by a standby of 0.3.

**Test.** `TestABarredFirstMachineGivesWayToAReleasedStandby`, which now also asks that it stays while the chain moves.
