# Bug 709: a rest doesn't end during a stall

**Found by** us, from a lead of our own. It has been shown on the ledger alone.

**How it showed.** A trade rested after four small parts, and its cover came before the chain stalled. Its rest should have ended after 2 s. A trade that fell due ten minutes later took the cover.

**Cause.** The clock makes up a stall's cycles only when something awaits one, and the end of a rest didn't count. A trade rests only once its member has used up its failed retries, 91 in a cycle among 180 members.

**Fix.** The resting trades have an index by when they wake, and the clock makes up a cycle for the first.

**Cost.** Protocol version 3, and more cycles after a stall.

**Test.** `TestARestEndsDuringAStall`.
