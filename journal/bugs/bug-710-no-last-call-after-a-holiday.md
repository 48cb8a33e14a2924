# Bug 710: in a long stall, a trade that a holiday has spared gets no last call

**Found by** us, from a lead of our own. It has been shown on the ledger alone.

**How it showed.** An added holiday gave a short trade one more day. The chain stalled through all of that day, and the cover fell due in its last 100 ms. The trade lapsed. With a block in that day, it settles.

**Cause.** A trade learns its new last moment from the alarm after its old one, and a stall made up no cycle for that alarm.

**Fix.** It makes one up, once any added holiday has begun.

**Cost.** Protocol version 3. On such a network, a trade that lapses in a stall can cause a second cycle.

**Test.** `TestATradeThatAHolidayHasSparedGetsItsLastCallInAStall`.
