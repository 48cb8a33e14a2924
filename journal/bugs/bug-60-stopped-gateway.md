# Bug 60: any member could stop another's gateway

**Found by.** The review of the desks' and operators' commands.

**How it showed.** 60,000 payments of a cent kept a gateway on a line of 50 Mbit/s from its inbox for good. 40,000 unmatched instructions held up a cancellation for two minutes.

**Cause.** Each turn threw away what it had fetched after 10 s, or after 256 replies. And no message was taken until every receipt had been read.

**Fix.** Receipts are read beside the turns, with no deadline. If a stretch of blocks fails, the client reads one block, and if it ran out of time, doubles the time. Messages are taken while receipts are unread, since the nodes are asked about those blocks. A request follows its instruction as soon as that has a receipt.

The first fix missed that instructions whose receipts waited behind the flood counted towards the 4,096 that may be on their way, and so closed the inbox. They no longer do.

And a gateway that had not read its own receipts couldn't know a TxId to be new, since relays can tell it only for the window. So a flood that put it further behind closed the inbox too.
It now looks ahead: it asks nodes for the endings of only what its member has sent, to which nobody else can add.
At first that look had the steps too, which a counterparty can multiply by `HOLD` and `RELEASE`. And it ran within a turn, which threw it away if 128 blocks took over 10 s. It now runs beside the turns.

**Cost.** Replies keep the ledger's order, so they still come after those for a flood. `WatchOutcomes` has the new field `only_sent`.

**Today.** The gateway reads the proven feed of its member's history, and has no look-ahead of its own.

**Test.** `TestInstructionsWhoseRepliesWaitBehindAFloodDoNotCloseTheInbox`, `TestReceiptsThatTakeLongerThanATurnAreFetchedOnceWhileMessagesGoOn`, `TestAnotherMembersAllegementsDoNotHoldUpTheInbox`, `TestAFeedGoesOnWhereItsOnlyNodeBrokeOff`, `TestAHoldWaitsForNothingButItsOwnTrade`.
