# Bug 710: in a long stall, a trade that a holiday has spared gets no last call

**Found by** us, from a lead of our own. It has been shown on the ledger alone.

**How it shows.** An added holiday gave a short trade one more day. The chain stalled through all of that day, and the cover fell due in its last 100 ms. The trade lapsed. With a block in that day, it settles.

**Cause.** A trade learns its new last moment from the alarm after its old one, and a stall makes up no cycle for that alarm.

**Tried.** Making one up, once any added holiday has begun. The test then passes. It is part of the change for [bug 709](bug-709-a-rest-outlasts-a-stall.md), and is not in for the same reason.

**Test.** `TestATradeThatAHolidayHasSparedGetsItsLastCallInAStall` is expected to fail.
