# Bug 175: a node hung up on honest callers for its own slowness

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** On half a core, with the race detector, 1,718 of 11,520 calls in a burst lost their connection or their stream. On a fake clock, so did a caller whose turn to pay came late.

**Cause.** A caller's 10 s were counted by the wall clock, from when its request arrived. That included the time in which the node would not read it, since it waited for its turn to [pay](bug-46-empty-submissions.md), and the time in which the node's goroutines waited for a core.
And a call that found no place cost its caller 4 ms, so the slower the node, the more each connection owed.

**Fix.** A request is timed from when the node takes it up, and not while its connection is overdrawn. The 10 s are counted in 20 steps, after each of which the count itself queues for a core.
A connection was no longer closed because its requests had yet to be let in, which went too far and caused [bug 206](bug-206-a-connection-neither-read-nor-closed.md). Now that wait is counted in the same way. A call that finds no place costs only what any request does.

**Cost.** A caller that keeps itself in debt can take longer over a request, though the request stays counted, and can be evicted.
A stranger who holds every place for calls gets 900 to 1,250 refusals a second, up from about 120, and takes 0.33 to 0.44 of a core, up from 0.26 (two runs of each).
A request that net/http refuses by itself, such as one of HTTP/1.1 with an unknown `Expect` and half a body, can last two minutes and not 10 s, as an idle connection can.
A caller of HTTP/2 that leaves the last 4 KiB of an answer unread loses its connection, and not only that stream. A handshake, a request's head and a page still go by the wall clock, and so does the last resort for a whole call, 80 s.

**Test.** `TestTheWaitForItsTurnToPayIsNotHeldAgainstACaller`, `TestNobodyIsHungUpOnForAnHonestBurstOfCalls` on half a core, `TestAConnectionThatIsLeftWithOnlyMalformedRequestsIsClosed`, `TestACallerThatLeavesTheEndOfAnAnswerUnreadIsHungUpOn`
