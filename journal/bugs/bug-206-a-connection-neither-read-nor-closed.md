# Bug 206: a node stopped reading a connection, and never closed it

**Found by.** A tester of the fix for [bug 175](bug-175-hung-up-on-for-the-nodes-slowness.md), which caused it.

**How it showed.** A stranger opened 1,024 connections, sent three malformed heads on each, and hung up. A newcomer at its address was then kept out for 102 and 110 s. With a stream open, such a connection lasted for ever.
An honest caller could meet it too. With 250 calls open, it cancelled one, and began and cancelled two more before the first one's handler had returned. Nothing that it sent after that was acted on.

**Cause.** A request counts in its connection's backlog until a handler takes it off, and a connection with more than two is not read. But net/http calls no handler for a malformed request, nor for one that is cancelled while it waits for one of the connection's 250.
The fix for bug 175 took the deadline from that wait, and relied on the connection becoming idle. That takes two minutes, and never happens while a stream is open. And a node that doesn't read can't see a caller hang up.

**Fix.** A connection whose backlog has had no room for 10 s is closed. The time is counted as bug 175 has it: in steps that queue for a core, and not while a handler has one of those requests, which then waits to pay or is being refused.

**Cost.** As before the fix for bug 175, requests that reach no handler count for as long as their connection lasts. So that honest caller is unheard for 10 s, and must then call afresh. A stranger that has hung up keeps its places for those 10 s.

**Test.** `TestAConnectionThatCanNoLongerBeReadIsClosed`, and for bug 175 still `TestTheWaitForItsTurnToPayIsNotHeldAgainstACaller` and `TestNobodyIsHungUpOnForAnHonestBurstOfCalls` on half a core
