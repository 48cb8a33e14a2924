# Bug 188: a postponed trade settles after its give-up time

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it.

**How it showed.** A payment was postponed in time, and settled 6.9 s after its give-up time, on cash that came only then. Another settled 98 s after it.

**Cause.** A trade that awaits its date is never overdue, so that it gets its first try. A postponed trade keeps that step.

**Fix.** A trade that has been postponed is overdue after its time to lapse, like any other.

**Cost.** Such a trade ends as `lapsed` with no try, even one that was covered and only held back, or whose first turn came after that time. That can be many: of 30,000 trades that fell due at once on four validators, each with 10 s to give up, a quarter to a third lapsed, against under 1% before the fixes for bugs 185 to 189.

**Test.** `TestAPostponedTradeDoesNotSettleAfterItsGiveUpTime`
