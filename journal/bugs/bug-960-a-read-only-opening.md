# Bug 960: a ledger node could not start if `opening.state` was read-only

**Found by** following the page on containers on real processes, with the node's files on a read-only mount.

**How it showed.** `init` succeeded. The ledger node then ended again and again, with "permission denied" for a file that it could read.

**Cause.** It opened the file as it does its own, for appending.

**Fix.** It opens the file only to read.

**Test.** `TestAFileThatIsOpenedToReadAsksForNoMore` covers the call. No test starts a whole node from such a mount.
