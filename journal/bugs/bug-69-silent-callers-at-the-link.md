# Bug 69: silent callers at the link's port made a ledger node exit

**Found by.** The review of hangs and unbounded work.

**How it showed.** `tidewater ledger-node` exited with `too many open files`.

**Cause.** The port kept any number of handshakes, for 5 s each.

**Fix.** It keeps 256, shared by address as at the other ports.

**Test.** `TestTheLinksPortKeepsFewCallersThatHaveProvedNothing`
