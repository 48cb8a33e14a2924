# Bug 48: a stranger's unread HTTP/2 requests took 9 GB

**Known issue.** When over 2,048 calls or 512 handshakes reach a node at the same moment, it may hang up on honest callers, where it should only refuse their calls. The clients send their instructions again by themselves, but a question can fail, and must be asked again. A stranger who breaks the protocol of HTTP/2 may also still hide 125 unread answers on each connection from that limit, for some seconds. Let only members reach the API.

**How it showed.** 128 connections that sent 2.4 MB and read nothing held 567 MiB, and one address may have 2,048.

**Cause.** Each connection may have 250 requests, and an answer that is not read keeps its goroutine for 10 s. The limiters counted a request only while its handler ran, and never one that was refused.

**Fix.** Counting in a handler would miss the errors that net/http answers by itself. So a connection does its own TLS, and watches the frames that pass. Each stream that is open and that no limiter counts, and each 32 KiB of unread bodies, takes one of 2,048 places. When those run out, the address that has the most loses the connection that has waited longest. A caller is hung up on once the answers to 1,024 of its pings or faulty frames are unwritten.

The first fix missed that a caller who breaks the protocol can make the count differ from net/http's, so that 24 connections kept 6,000 answers. It could send resets that net/http no longer heeds, a malformed request with a high number before the true ones, or faults whose resets cross its requests. Now every request takes a place, a caller's reset frees it only once a newer stream is answered, and a reset for a fault frees none.

That made a desk's cancelled calls pile up: of 40 desks that had each cancelled 64, eight lost their streams. So a reset also frees its place once it has cancelled a handler.
That is open to abuse, since the count can't tell which stream a handler had. One whose stream the node itself ended, and which is slow to return, frees the place of a reset that net/http never heeded. `TestHandlersThatAreSlowToReturnHideNoUnreadAnswers` shows it, with a handler of its own, and is expected to fail.

Also, the 10 s did not hold once the socket was full, since HTTP/2 ends a stream by writing to it. A `Settle` stream could so keep 64 blocks' outcomes for good. Now a write that is stuck for 10 s ends the connection.

**Cost.** Honest bursts are hung up on too. When 180 connections of one address each made 64 calls at once, 12 of them were cut, and before the fix none. Of 900 simultaneous handshakes 30 were cut. Go clients in such a burst lost none of 720 transfers, and the worst wait was 2.5 s, against 1.7 s. What is left to try is to read more slowly from a connection that has many places.
A lock and a look at each frame's header. Plain HTTP at the TLS port is hung up on, where net/http used to say what was wrong.

**Test.** `TestACallerKeepsItsConnectionHoweverManyCallsItCancels`, `TestNoBreachOfHTTP2HidesUnreadAnswers`, `TestNoCallerCanHoldARequestOpen`, `TestAStrangersConnectionsHoldLittleMemory`, `TestACallerThatPingsAndReadsNothingIsHungUpOn`, `TestADeskKeepsItsStreamWhileAStrangerAtItsAddressReadsNoAnswers`, and for what is open `TestNobodyIsHungUpOnForAnHonestBurstOfCalls`
