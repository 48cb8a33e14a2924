# Bug 1545: the gateway states holdings in a bond's old unit

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** 75 s after a bond was registered in hundredths, statements still gave a face amount a hundred times too large.

**Cause.** Statements asked the register only about a bond whose unit had never been read. The same mistake was in four more places: the postings of a bond that is no longer held, a late day's statements, the check of a request's quantity, and any reply while the register was out of reach.

**Fix.** Each of those reads the unit again if it is over a minute old. If that fails, or a hold can't wait for it, the unit counts as unknown, and replies give the quantity as `Unit`.

**Cost.** A statement asks the nodes once for each bond, at most once a minute.

**Tests.** `TestStatementsAndRequestsFollowAChangeOfUnit` and `TestTheOrderHoldsUnderSteadyArrivalsFailingReadsKillsAndANewUnit`.
