# Bug 60: any member could stop another's gateway

**How it showed.** 60,000 payments of a cent kept a gateway on a line of 50 Mbit/s from its inbox for good. 40,000 unmatched instructions held up a cancellation for two minutes.

**Cause.** Each turn threw away what it had fetched after 10 s, or after 256 replies. And no message was taken until every receipt had been read.

**Fix.** Receipts are read beside the turns, with no deadline. If a stretch of blocks fails, the client reads one block, and if it ran out of time, doubles the time. Messages are taken while receipts are unread, since the nodes are asked about those blocks. A request follows its instruction as soon as that has a receipt.

**Cost.** Replies keep the ledger's order, so they still come after those for a flood. A gateway that is behind by more than the window takes new instructions only with an archive in reach.

**Test.** `TestReceiptsThatTakeLongerThanATurnAreFetchedOnceWhileMessagesGoOn`, `TestAHistoryGoesOnWhenAQuietTimeIsFollowedByABusyOne`, `TestAnotherMembersAllegementsDoNotHoldUpTheInbox`
