# Bug 48: a stranger's unread HTTP/2 requests took 9 GB

**Found by.** The review of the clients and the API.

**How it showed.** 128 connections that sent 2.4 MB and read nothing held 567 MiB, and one address may have 2,048.

**Cause.** Each connection may have 250 requests, and an answer that is not read keeps its goroutine for 10 s. The limiters counted a request only while its handler ran, and never one that was refused.

**Fix.** A connection does its own TLS, and counts each request from its first frame. It is read no further while it has two that no limiter has let in. A request keeps its place, there or in a limiter, until net/http says that its stream is closed. One that reaches no handler keeps it for good.
Pings are bounded likewise: only 128 frames are read while a write waits. Unread bodies take places among 2,048, and when those run out, the address that has the most loses the connection that has waited longest.

The first three fixes worked out from the frames in both directions which streams were open, and hung up when all connections together had 2,048. A caller that broke the protocol could always make that count differ from net/http's. And honest bursts were hung up on: 12 of 180 connections that each made 64 calls at once, and 30 of 900 handshakes. Now no frame takes a request off the count, and a burst only waits.

Also, the 10 s did not hold once the socket was full, since HTTP/2 ends a stream by writing to it. A `Settle` stream could so keep 64 blocks' outcomes for good. Now a write that is stuck for 10 s ends the connection.

**Cost.** Two more goroutines for each request of HTTP/2. They use `http.CloseNotifier`, which is deprecated, but alone tells when a stream has closed. A connection with three malformed requests is read no further.
A lock and a look at each frame's header. Plain HTTP at the TLS port is hung up on, where net/http used to say what was wrong.

**Test.** `TestACallerKeepsItsConnectionHoweverManyCallsItCancels`, `TestNoBreachOfHTTP2HidesUnreadAnswers`, `TestNoCallerCanHoldARequestOpen`, `TestAStrangersConnectionsHoldLittleMemory`, `TestACallerThatPingsAndReadsNothingIsHungUpOn`, `TestADeskKeepsItsStreamWhileAStrangerAtItsAddressReadsNoAnswers`, `TestHandlersThatAreSlowToReturnHideNoUnreadAnswers`, `TestNobodyIsHungUpOnForAnHonestBurstOfHandshakes`, `TestNobodyIsHungUpOnForAnHonestBurstOfCalls`
