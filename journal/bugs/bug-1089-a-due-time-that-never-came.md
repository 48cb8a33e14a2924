# Bug 1089: a trade that failed to overtake made the clock stop at its due time

**Found by** one of 600 contested random days. It is in `2adf9fcb` too.

**How it showed.** Three trades lapsed as of 250 ms later than on an idle ledger, since a stall's made-up cycle was left out. No ending differed on that day.

**Cause.** A funded trade with links put its due time on the agenda, and was then left to the clock. The backlog put it on hold, so an idle ledger never stopped at that time. The next made-up cycle is counted from where the clock stands.

**Fix.** In protocol version 4 the time stays on the agenda only if a trade has settled. Version 3 has the same code, and is frozen.

**Test.** Day 5300217 of `TestTheSameHoldsWhenInstructionsContestTheBacklogsPositions`.
