# Bug 677: one relay that answered kept half-silent connections alive

**Found by** an independent model-run test of the fix of bug 635.

**How it showed.** Three of a gateway's four connections lost what it sent. An instruction waited 32 s for credible nodes.

**Cause.** Such connections were made afresh only if no relay at all heeded the client.

**Fix.** Each is made afresh after 5 s. Only if that relay's last one was given up within a minute, and others serve, does it get 30 s, since a relay under siege would otherwise never get to it. The instruction now waits 8 s.

**Cost.** A connection to a relay under siege loses its turn once.

**A member's connections.** Only a stranger waits for its turn at a besieged relay. So a connection whose relay has acknowledged a member's signature is now made afresh after 5 s, however often it breaks. That covers a gateway or desk from its first receipt on. `TestAMembersConnectionsAreMadeAfreshHoweverOftenTheyOnlyBringNews` fails without it. It was not played on real processes.

**Open.** For a client that has had no receipt, as one that only reads, a connection that breaks this way twice in a minute still takes 30 s. `TestConnectionsThatOnlyBringNewsTwiceInAMinuteAreMadeAfreshAsSoon` is expected to fail.

**Tried.** To give every such connection up after 5 s passes that test, and breaks none of the client's or of the API's tests of floods. We didn't keep it. To the client, such a connection looks just like one that waits for its turn at a besieged relay, and none of those tests has a turn take over 5 s beside a relay that serves. There the client would lose its turn each time, so a rare wait of 30 s would become one without end. That is by reading, and was not run.

**Test.** `TestConnectionsThatOnlyBringNewsAreMadeAfreshThoughOneRelayHeedsTheClient`.
