# Bug 689: a leaf insists on a full relay as the network starts

**Found by** a test of the simulator, once the fix of bug 663 had shifted its timing.

**How it shows.** With no fault, a relay with 32 places serves 33 leaves. No transfer is late.

**Cause.** One leaf insisted on that relay 1.1 s after the start. A leaf does so if no other uplink is responsive, or if it is called back. A trace showed the first: one uplink's answer was overdue, others had turned it away, and the only one left had just been called.

**Fix.** A leaf that has an uplink whose answer is not yet due puts off insisting until its next review, but never twice running. We first put it off only if no uplink had failed, which changed nothing.

**Cost.** In an outage such a leaf can insist 0.9 s later.

**Test.** `TestALeafWaitsOnceForAnUplinkThatItHasJustCalledBeforeItInsists`. `TestARelayThatIsFullSendsLeavesElsewhereUntilTheyHaveNobodyElse` had been weakened to take the fewest leaves over 2 s, and is again as it was.

**Open again.** With the draws of a chain that starts in version 4, one relay has 33 leaves again, so the fix only made that rarer. The test keeps its first draws, and `TestNoLeafInsistsOnAFullRelayWithOtherDrawsEither` is expected to fail.
