# Bug 48: a stranger's unread HTTP/2 requests took 9 GB

**How it showed.** 128 connections that sent 2.4 MB and read nothing held 567 MiB, and one address may have 2,048.

**Cause.** Each connection may have 250 requests, and an answer that is not read keeps its goroutine for 10 s. The limiters counted a request only while its handler ran, and never one that was refused.

**Fix.** Counting in a handler would miss the errors that net/http answers by itself. So a connection does its own TLS, and watches the frames that pass. Each stream that is open and that no limiter counts, and each 32 KiB of unread bodies, takes one of 2,048 places. When those run out, the address that has the most loses the connection that has waited longest. A caller is hung up on once the answers to 1,024 of its pings or faulty frames are unwritten.

**Cost.** A lock and a look at each frame's header. Plain HTTP at the TLS port is hung up on, where net/http used to say what was wrong.

**Test.** `TestAStrangersConnectionsHoldLittleMemory`, `TestACallerThatPingsAndReadsNothingIsHungUpOn`, `TestADeskKeepsItsStreamWhileAStrangerAtItsAddressReadsNoAnswers`
