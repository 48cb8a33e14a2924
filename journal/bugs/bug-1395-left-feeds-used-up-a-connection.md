# Bug 1395: feeds that were left used up a connection

**Found by** a model-run review of the fix of [bug 1285](bug-1285-a-first-uuid-can-wait-for-its-history.md), which leaves more feeds unread. The fault is older.

**Cause.** The Go client left a feed by cancelling its context. Go's HTTP/2 then keeps the pages that have come, and are unread, on the connection's account. Only closing the answer gives that room back. After 1 GiB the node can send nothing more on that connection, receipts included, and the client has to find it silent. With 3 MiB unread each time, the 343rd read took 8.9 s. No answer was wrong.

**Fix.** The stream is closed when its context ends.

**Test.** `TestAFeedThatIsLeftIsClosed`.
