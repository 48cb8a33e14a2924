# Bug 558: a fixed trade is cancelled in a backlog

An independent model-run test of the gateway's fixes found it. Behind 256 instructions, a side with `ModCxlAllwd` false was cancelled by its other side.

**Cause.** The fix of bug 459 didn't look in the queue.

**Fix.** The cancellation waits for such a side there too.

**Cost.** Messages with `ModCxlAllwd` are parsed whole as they are claimed.

**Test.** `TestACancellationWaitsForEarlierSidesThatForbidItAndForNoLaterOne`.
