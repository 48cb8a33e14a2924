# Bug 60: any member could stop another's gateway

**Known issue.** Another member who floods a gateway with unmatched instructions delays its replies. If that puts the gateway behind by more than the window, its inbox waits too, unless it has an archive: give every gateway one with `--own-node`.

**How it showed.** 60,000 payments of a cent kept a gateway on a line of 50 Mbit/s from its inbox for good. 40,000 unmatched instructions held up a cancellation for two minutes.

**Cause.** Each turn threw away what it had fetched after 10 s, or after 256 replies. And no message was taken until every receipt had been read.

**Fix.** Receipts are read beside the turns, with no deadline. If a stretch of blocks fails, the client reads one block, and if it ran out of time, doubles the time. Messages are taken while receipts are unread, since the nodes are asked about those blocks. A request follows its instruction as soon as that has a receipt.

The first fix missed that instructions whose receipts waited behind the flood counted towards the 4,096 that may be on their way, and so closed the inbox. They no longer do.

What is left: a gateway that has not read its own receipts can't know a TxId to be new, and relays can tell it only for the window. To try next: read the member's own refs ahead of the replies, with a second cursor, and let requests pass an instruction that waits.

**Cost.** Replies keep the ledger's order, so they still come after those for a flood.

**Test.** `TestInstructionsWhoseRepliesWaitBehindAFloodDoNotCloseTheInbox`, `TestALongFloodDoesNotHoldUpTheInboxOfAGatewayWithoutAnArchive`, `TestReceiptsThatTakeLongerThanATurnAreFetchedOnceWhileMessagesGoOn`, `TestAHistoryGoesOnWhenAQuietTimeIsFollowedByABusyOne`, `TestAnotherMembersAllegementsDoNotHoldUpTheInbox`
