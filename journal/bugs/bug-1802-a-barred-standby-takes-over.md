# Bug 1802: a sound ledger node gave way for good to a standby that may not vouch

**Found by** an independent model-run test of standbys, on real processes.

**How it showed.** A standby had an unapproved build. Another relay's ledger node restarted, and the validator took its own for cut off and tried the standby. The chain then stalled with every ledger node up. Release 0.3 paid in 3.2 s.

**Cause.** The referee never asked whether a twin's build may vouch.

**Fix.** A barred standby counts as none, unless the active one is barred too. A barred active one gives way to a standby that is not, once that keeps up. The case now waits 3.2 s.

**Tried.** Letting a barred standby still replace a silent twin. A pause of 6.5 s then made rows wait 11 s, and under 8 s with no standby.

**Tests.** `TestAnUnfitStandbyMakesNoRowLateInAnotherTrouble`, `TestAFirstMachineThatMayNotVouchGivesWay`, `TestATwinThatMayNotVouchIsNeverPreferred`
