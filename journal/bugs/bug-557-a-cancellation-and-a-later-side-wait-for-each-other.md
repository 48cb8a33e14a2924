# Bug 557: a cancellation and a later side wait for each other

An independent model-run test of the gateway's fixes found it. Neither was ever sent, nor was a hold behind them.

**Cause.** With the fix of bug 459, a cancellation waited for any side with `ModCxlAllwd` false that might match its trade. A later one waited for the cancellation.

**Fix.** It waits only for earlier messages.

**Cost.** None.

**Test.** `TestACancellationWaitsForEarlierSidesThatForbidItAndForNoLaterOne`.
