# Bug 1806: a standby is no help when desks can't reach the active first machine

**Found by** an independent model-run test of standbys, on real processes.

**Open.**

**How it shows.** The first machine's port for desks is cut, and all else works. The standby answers "catching up", nothing takes over, and `pay` fails after 30 s. A desk that has other relays uses those. Restarting the first machine ends it.

**Cause.** Calls are passed on only from the first machine to the standby, and the validator can't see that desks are cut off.

**Tried, and undone.** Having the standby pass calls on too. With the port shut only to desks, a payment then took 7.9 s. But with it shut to the twin as well, as in the find, it still failed. And the standby's port then gave its twin's status, so `TestAStandbyKeepsUpWithTheChainAndTakesOverFromALedgerNodeThatHangs` failed.

**Left to try.** A standby that checks its twin's port for desks, and tells the validator. That needs a new report on the link.

**Test.** `TestADeskThatCannotReachTheActiveFirstMachineIsServedByTheStandby`, marked as expected to fail.
