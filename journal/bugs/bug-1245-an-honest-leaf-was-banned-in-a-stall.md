# Bug 1245: a relay banned an honest leaf in a stall

**Found by** an independent model-run test in the simulator. It was never released.

**How it showed.** With 3 relays of 64 left, one banned an honest leaf for 7 s. With 12 or 40 left, none did.

**Cause.** A stranger that keeps voting is banned. But a leaf that nobody serves greets the relays that are left again and again, and each greeting brings its votes.

**Fix.** A vote counts against a stranger only if it is timely, and the relay's own height is not overdue. A stranger's other messages are left unread, as before. Only the second condition has a test.

**Test.** `TestNoRelayBansALeafThatLooksForUplinksInAStall`.
