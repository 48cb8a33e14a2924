# Bug 577: a cancellation waits for a stuck partner

The gateway's test of random sequences found it, in 3 of 10,000. S is `WITH` D, whose instruction is stuck. S's cancellation waits, the other member matches S, and both settle once D gets through.

**Cause.** The fix of bug 566. If the cancellation went first, D could settle alone, even with nothing stuck, which is worse.

**Fix.** While a cancellation waits for another trade, the gateway holds its own, and denies its releases: see [the order of messages](../gateway-order.md#cancellations). If D names S in return, the cancellation doesn't wait at all.

**Cost.** If S is matched while D is stuck, it is on hold and not cancelled. Nothing settles, but the other member must agree to end it.

**Test.** `TestACancellationIsNotLostToAMatchWhileALinkedInstructionIsStuck`, and the random sequences. As an expected failure that test wanted S cancelled. It now wants S held with its cancellation pending, and D unsettled.
