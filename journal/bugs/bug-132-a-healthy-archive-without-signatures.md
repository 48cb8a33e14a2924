# Bug 132: an archive said that it was healthy while it lacked desks' signatures

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** A retired archive was out of reach for half a minute while a new one filled. The new one then took the blocks without their signatures, and said `healthy`, so the retired one was stopped as the guide allows.
Confirmed transfers had no authorisation, and no new observer could get past those blocks.

**Cause.** The condition counted only missing blocks. And a relay that became an archive did not know which of its blocks had come without signatures, until its scrub got there.

**Fix.** An archive is `repairing` while any height may lack its signatures. Only an archive keeps the list of those heights, and without the list every height is checked.
The guide now says to wait for `healthy`, since a node that is stalled or catching up is not `repairing` either.

**Cost.** After any catching up, an archive's `/health` gives 503 until it has the signatures: a few seconds after a restart. If no peer has them, it stays so. A relay that becomes an archive reads all its blocks once.
Blocks that were taken without signatures are still fetched a second time, at 1 MiB a second, even if the peer had the signatures all along.

**Test.** `TestAnArchiveIsNotHealthyWhileItLacksSignatures`, `TestARelayThatBecomesAnArchiveKnowsAtOnceThatItMayLackSignatures`
