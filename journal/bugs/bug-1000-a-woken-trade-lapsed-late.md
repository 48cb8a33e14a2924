# Bug 1000: a trade that was woken past its time lapsed a block late

**Found by** an invariant, on one tight day of about 2,300. It fails at `37f3865a` too.

**Cause.** The clock wakes trades before it rings the alarms, and waking can be a miss. A trade that was already past its last moment then rested for 1 ms, which put its alarm after the block. It could not settle meanwhile. The naive ledger had the same rule.

**Fix.** From protocol version 4 on, waking such a trade is no miss.

**Test.** Day 200200 of `TestTheSameHoldsOnATightDay`, with the tag `invariants`.
