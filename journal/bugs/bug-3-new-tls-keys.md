# Bug 3: one leaf stopped the chain, by asking for new TLS keys and reading nothing

**Found by.** The review of the mempool.

**How it showed.** A leaf with 1% of stake made one connection to each relay, and sent under 1 MB on each. The relays' final heights stood still, and nobody was banned.

**Cause.** `crypto/tls` answers a KeyUpdate from the goroutine that reads, and holds the connection's write lock meanwhile. Once the socket was full that answer waited for good, and so did the next goroutine that called the engine and sent that peer a message.

**Fix.** Once a socket is a link's, all that we mean to send passes through a buffer. Any other write ends the connection.

**Cost.** A peer can't ask for new keys within a connection. None of ours does.

**Test.** `TestAPeerThatAsksForNewTLSKeysAndReadsNothingHoldsUpNoSender`
