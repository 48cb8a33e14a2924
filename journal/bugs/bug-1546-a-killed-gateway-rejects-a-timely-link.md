# Bug 1546: a killed gateway rejects a link that came in time

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** B was `AFTE` A and `WITH` C, and all came together. The gateway was killed after it had sent A, and started 15 s later. It rejected B as late, and C settled alone.

**Cause.** A message counted as having come when this process found it.

**Fix.** It counts from its renaming into the inbox, by the file's change time, which also covers one that comes while the gateway is down. The claim changes that time, so it is read first and kept in the state. If a kill falls between the claim and the commit, or the state is of release 0.3, the time of the file's writing stands for it. That errs towards taking the link as met, which it is.

**Cost.** One `lstat` for each message, and an optional field in a waiting message's row. A link that was entered while its trade was open, and reaches the ledger late, is still [bug 1454](bug-1454-a-late-link-after-a-settled-trade-is-refused.md).

**Tests.** `TestALinkThatCameInTimeIsMetWheneverTheGatewayIsKilled`, `TestALinkThatCameLateWhileTheGatewayWasDownIsRejected` and `TestTheOrderHoldsUnderSteadyArrivalsFailingReadsKillsAndANewUnit`.
