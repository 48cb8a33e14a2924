# Bug 635: a client waited 30 s on connections that lost only what it sent

**Found by** an independent model-run test of the fix of bug 519, with an observer behind a proxy.

**Cause.** Each final block that a relay sent counted as a sign that it was only busy.

**Fix.** If no relay has acknowledged anything or said that it is busy for 5 s, a connection that owes an acknowledgement for that long is made afresh. We did not judge each by itself, since a relay under siege leaves connections unread, and a new one would wait longer.

**Test.** `TestAConnectionThatOnlyBringsNewsIsGivenUpIfNoRelayHeedsTheClient`
