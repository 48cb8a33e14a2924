# Bug 46: a stranger's empty submissions held up all receipts

**How it showed.** With 230 streams to each of four relays, each sending 1,024 placeholders over and over, 3,794 of 4,000 transfers waited 10 s or more.

**Cause.** Every submission asked the pool for room before any queue, and so took a turn at the ledger node's loop, where each message from a peer waited behind all of them. And a submission that was neither accepted nor rejected was charged nothing.

**Fix.** One call at a time is at the pool, to ask or to submit, and an address's calls first queue among themselves. Placeholders are dropped before the pool is asked, and a submission with nothing else counts as a refused call.

**Test.** `TestOneCallAtATimeIsAtThePoolAndItSeesNoPlaceholders`, `TestSubmissionsOfNothingButPlaceholdersSlowTheirConnection`
