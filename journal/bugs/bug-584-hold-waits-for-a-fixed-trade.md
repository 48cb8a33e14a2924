# Bug 584: a hold waits for an unrelated instruction

**Found by** an independent model-run test of the fix of bug 558, which caused it.

**How it shows.** In a gateway's backlog, the cancellation and hold of a side between own accounts can wait for an unrelated instruction with `ModCxlAllwd` false.

**Cause.** In `otherSideForbids`, a queued instruction's side is unknown until it is tried, so it fits every trade.

**Fix.** The gateway reads a queued instruction's terms without the network. Whether a fixed side forbids a cancellation is decided when that is to be sent, so a hold passes it like any waiting request. Only a side that agrees in every term puts it in doubt.

**Cost.** Instructions with links or `ModCxlAllwd` false, and those before a waiting request, are read twice.

**Test.** `TestACancellationBetweenOwnAccountsDoesNotWaitForUnrelatedInstructionsInTheQueue`, `TestAHoldPassesACancellationThatAFixedSideMayForbid`, and the random sequences.
