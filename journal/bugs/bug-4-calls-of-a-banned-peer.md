# Bug 4: a banned leaf filled any validator's memory, by calling again

**Found by.** The review of hangs and unbounded work.

**How it showed.** 128 calls in 10 s took a validator from 28 MB to 2.6 GB, and nothing gave the memory back.

**Cause.** For a banned peer, `attach` closed the socket but not the connection, whose context stayed a child of the transport's, with all the TLS state.

**Fix.** It closes the connection. The size of each call's state was [bug 47](bug-47-large-certificates.md).

**Test.** `TestTheCallsOfABannedPeerAreForgotten`
