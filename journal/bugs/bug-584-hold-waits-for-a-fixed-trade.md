# Bug 584: a hold waits for an unrelated instruction

**Found by** an independent model-run test of the fix of bug 558, which caused it.

**How it shows.** In a gateway's backlog, the cancellation and hold of a side between own accounts can wait for an unrelated instruction with `ModCxlAllwd` false.

**Cause.** In `otherSideForbids`, a queued instruction's side is unknown until it is tried, so it fits every trade.

No fix has been tried, and no test shows it.
