# Bug 1806: a standby is no help when desks can't reach the active first machine

**Found by** an independent model-run test of standbys, on real processes.

**Open.**

**How it shows.** The first machine's port for desks is cut, and all else works. The standby answers "catching up", nothing takes over, and `pay` fails after 30 s. A desk that has other relays uses those. Restarting the first machine ends it.

**Cause.** Calls are passed on only from the first machine to the standby, and the validator can't see that desks are cut off.

**Tried, and undone.** Having the standby pass calls on too. With the port shut only to desks, a payment then took 7.9 s. But with it shut to the twin as well, as in the find, it still failed. And the standby's port then gave its twin's status, so `TestAStandbyKeepsUpWithTheChainAndTakesOverFromALedgerNodeThatHangs` failed.

**Also tried, and undone.** The standby connected to its twin's port for desks each second, and took over if that had worked and then failed twice. The find's payment took 8.0 s. But with the port shut only to desks it still failed. And when a firewall shut that port only between the twins, the standby took over, and a desk that knew only the first machine got no receipt. Without the change it had one in 1.9 s. So that fix made a stop of its own.

**Left to try.** Passing calls on both ways, together with a takeover only if each of the two ports has been checked from the other twin.

**Test.** `TestADeskThatCannotReachTheActiveFirstMachineIsServedByTheStandby`, marked as expected to fail.
