# Bug 1839: a cancelled sweep emptied its account in a restart's first block

**Found by** an independent model-run test of the fix of [bug 1496](bug-1496-stopped-trades-settle-as-a-restart-begins.md).

**How it showed.** A sweep was in the backup, and was then cancelled. The cut-off passed. The restart's first block swept the account, before its desk could cancel again.

**Cause.** `HoldBack` passed over sweeps, and the clock then ran through the cut-offs since the base.

**Fix.** In protocol version 5 a sweep becomes due at the end of the pause, and moves nothing at a cut-off before that. To sweep at the end of the pause would have moved cash after the cut-off, and taken that of trades which had been put off to the next day.

**Cost.** A sweep that nobody had stopped skips those cut-offs too. Its desk can ask for the withdrawal. Versions up to 4 keep the bug.

**Tests.** `TestASweepMovesNothingUntilDesksHaveHadTheirTime`, and `TestTheSameHoldsOnADayThatIsHeldBackAfterADeclaredLoss`.
