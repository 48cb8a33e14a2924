# Bug 1968: an observer never reached a standby

**Found by** an independent model-run test of the operators' tools. Release 0.3 has it too, and no way to name a standby.

**How it showed.** The first machines of both relays that served observers were killed. Their standbys took over, but the observer dialled only the dead machines, and its desks stalled.

**Cause.** Only desks read the column `standby` of `addresses.csv`.

**Fix.** An observer tries those addresses once the others have failed, and its client for submissions has them too. Its survey of handovers asks only first machines, since it waits for every answer. [Bug 1971](bug-1971-a-later-validators-standby-has-no-address.md) has the standbys that the file can't name.

An independent model-run test of the first fix found three faults. A standby was looked up by its relay's address, and so lost once that had moved. And standbys that drop packets held all three streams, which made rows wait 13 s. And a relay could be followed at both addresses, which used up its member's streams. They now go by the validator's number, and get one stream, unless their relay has one that is not failing. Without that last exception, a further test saw dark addresses keep a live standby out for 52 s.

**Test.** `TestAStandbyIsTriedOnceTheFirstMachinesHaveFailed`, `TestDarkStandbysHoldOneStreamAtMost`, `TestAFailingFirstMachineDoesNotKeepItsStandbyOut` and `TestARelayIsNotFollowedAtBothOfItsAddresses`.
