# Bug 709: a rest doesn't end during a stall

**Found by** us, from a lead of our own. It has been shown on the ledger alone.

**How it shows.** A trade rested after four small parts, and its cover came before the chain stalled. Its rest should have ended after 2 s. A trade that fell due ten minutes later took the cover.

**Cause.** The clock makes up a stall's cycles only when something awaits one, and the end of a rest doesn't count. A trade rests only once its member has used up its failed retries, 91 in a cycle among 180 members.

**Tried.** An index of the resting trades by when they wake, whose first entry `nextMissedCycle` treats like a payout's due time. The test then passes, and so do the scripts and the quick random days. It changes a rule, and came too late for an independent test, so it is not in.

**Test.** `TestARestEndsDuringAStall` is expected to fail.
