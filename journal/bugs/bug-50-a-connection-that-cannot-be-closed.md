# Bug 50: one idle connection kept a node from stopping, coming back or becoming a relay

**Found by.** The review of hangs and unbounded work.

**How it showed.** A stranger asked the API for new TLS keys and read nothing. When the API next had to stop, it never did.

**Cause.** Closing a TLS connection writes an alert, which waited for the lock that the blocked answer held.

**Fix.** The API and the link close the socket itself, as the ports for peers did.

**Test.** `TestACallerThatAsksForNewTLSKeysAndReadsNothingCannotKeepTheServerFromStopping`
