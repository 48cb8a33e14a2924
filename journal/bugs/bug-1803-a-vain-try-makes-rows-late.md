# Bug 1803: a 3 s restart elsewhere made rows late, if the standby couldn't reach its peers

**Found by** an independent model-run test of standbys, on real processes.

**How it showed.** A standby reached only its own site. While another relay's ledger node restarted, it was tried, and kept the seat for 4 to 12 s. Rows waited up to 12.6 s, and 3.6 s with no standby.

**Cause.** Both twins got a long random turn, though only one had ever been in touch.

**Fix.** The one that is tried gets the 4 s that its calls need, and no more. The random time that keeps relays from changing in step goes to the other. The case now waits 5.8 to 7.1 s.

**What was left** is [bug 1807](bug-1807-a-try-has-no-evidence.md): the try was still made. Since its fix the case has none, and waits 3.2 to 3.8 s.

**Tests.** `TestAnUnfitStandbyMakesNoRowLateInAnotherTrouble`, `TestAStandbyThatIsTriedInVainHasOnlyTheShortestTurn`
