# Bug 1851: a release that waited for a node was signed late

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A desk's line was down for 20 s, in which a sale's cover lapsed. Releases that had been given to `serve`, `release` and `submit` before that lifted the failed link's hold, and the sales settled alone.

**Cause.** [Bug 1590](bug-1590-the-gateway-signs-an-earlier-release-after-a-link-has-failed.md) had been mended for the gateway alone. The others signed once they had a node. And the Go client gave a whole envelope the time of its last row, however long a backlog had kept the first.

**Fix.** `release` signs before it waits. A file or a request that has a release is signed as of when it was given, all of it, so that its rows still share envelopes and keep their order. With `--in-order` each later line is a new decision. The client ends an envelope a second after its first release.

**Cost.** In a stall such a file waits at the desk for the first block, as a draft does.

**Test.** `TestAFileWithAReleaseIsSignedAsOfWhenItWasGiven` and `TestAReleaseInABacklogIsNotSignedWithALaterRowsTime`. The case passes.
