# Bug 269: one matched trade ended 10.5 s after its give-up time

**Found by.** The outside check of format 1, in `stampede` with seed 418208. Every height was in emergency mode, 18% of stake was down, and cores were idle.

**How it showed.** Two blocks passed the trade over, and its first receipt took 10.0 s. It happened once.

**Cause.** Never traced. The first receipt was late too, so the trade was slow to get into a block, and not only slow to lapse.

**Fix.** None of its own. We closed it because all three parts that could have held it back have been replaced: the client's submitting by [envelopes](../envelopes.md), the choice of a block's batches by [lanes](../lanes.md), and lapsing by [the settlement clock](../settlement-clock.md). That is no proof that the cause is gone.

**Test.** `TestNoMatchedTradeIsPassedOverTwiceWhileEveryHeightIsInEmergencyMode` plays those conditions with the production client, and allows 6 s. It has never failed, and we have not run it on format 1.
