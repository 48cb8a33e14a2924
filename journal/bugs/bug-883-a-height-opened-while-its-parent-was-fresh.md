# Bug 883: with long intervals, a height could open while its parent counted as fresh

**Found by** a [model-run review](../review-of-fresh-reads.md).

**How it showed.** Take blocks 10 s apart, and one that is proposed long after its slot, with a transfer that has just been signed. It is dated 2 s back, so readers take it for the newest for 8 s more. But validators opened the next height at once. Found by reading, and shown in a unit test. Three stalls of real processes didn't bring it out, since their blocks had been proposed on time.

**Cause.** The rule of freshness assumes that no block opens before an interval after its parent's time. A slot was also capped at an interval and a slip after the last slot, so that a proposer gains nothing by dating ahead.

**Fix.** The cap is never earlier than an interval, less the clock tolerance, after the parent was ratified. That changes nothing unless the interval is longer than the tolerance, and both are 2 s by default.

**Cost.** With long intervals, the block after a late one comes later. A faulty proposer can still date its block ahead by the tolerance, which is listed as a limit. To subtract the tolerance in every read would make each wait for a new block.

**Test.** `TestNoHeightOpensWhileALateBlockCountsAsFresh`
