# Bug 1805: with a column `standby`, a Go desk on a slow line never connected

**Found by** an independent model-run test of standbys, on real processes.

**How it showed.** With 1.4 s of delay each way, `pay` gave up after 45 s. Without the column it got its receipt.

**Cause.** A node with a second address got 5 s for each handshake, and not 30 s, so the two addresses alternated for ever.

**Fix.** Each round of addresses that are left for want of an answer doubles that time, up to 30 s. A link that serves resets it.

**Cost.** After both twins have been silent for long, a desk may wait up to 30 s on the wrong one, as it does on a node with one address.

**Test.** `TestARelayWithAStandbyIsReachedOverASlowLine`
