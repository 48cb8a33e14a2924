# Bug 46: a stranger's empty submissions held up all receipts

**Known issue.** A stranger with hundreds of connections to every relay can still take all of their processor time with tiny requests, and transfers then wait for over 10 s. Let only members reach the API.

**How it showed.** With 230 streams to each of four relays, each sending 1,024 placeholders over and over, 3,794 of 4,000 transfers waited 10 s or more.

**Cause.** Every submission asked the pool for room before any queue, and so took a turn at the ledger node's loop, where each message from a peer waited behind all of them. And a submission that was neither accepted nor rejected was charged nothing.

**Fix.** One call at a time is at the pool, to ask or to submit, and an address's calls first queue among themselves. Placeholders are dropped before the pool is asked, and a submission with nothing else counts as a refused call.

The first fix missed that each placeholder still took over 500 bytes, and that a slowed connection's streams went on with the 20,000 requests that net/http may have read already. Both are mended.

It also missed a stranger with 230 connections to each relay, in place of 230 streams on one, and that is open. Four relays shared three cores. If the stranger awaited each answer, no transfer waited over 2.8 s. If it sent as fast as it could, the worst wait was 6 to 10 s with placeholders, and with requests of one bad byte most transfers waited over 15 s.
Each new connection has its own credit for 2,048 rejections, and the frames that fill its window cost it nothing. What is left to try is to have a connection earn its credit, and to charge an address for frames.

**Test.** `TestOneCallAtATimeIsAtThePoolAndItSeesNoPlaceholders`, `TestSubmissionsOfNothingButPlaceholdersSlowTheirConnection`, `TestRefusedSubmissionsAreSlowedThoughTheyHaveAllArrived`, `TestAPlaceholderTakesLittleMemory`, and for what is open `TestManyConnectionsGetAnAddressNoMoreRefusals`
