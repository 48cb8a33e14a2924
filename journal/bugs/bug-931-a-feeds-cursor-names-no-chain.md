# Bug 931: after a restart, a feed's cursor can skip outcomes

**Found by** [a model-run review](../review-of-desks-at-a-restart.md). It is what is left of [bug 915](bug-915-a-programs-cursor-skipped-outcomes.md).

**How it shows.** A program stores the number of its next outcome, from Go's `Feed` or the bare API. It stops at a restart, as it should. If its owner confirms the restart and doesn't rewind, it goes on from that number on the kept chain, and skips what that chain has below it.

**Cause.** The protocol's cursor doesn't say which chain it is of. `Outcomes`, TypeScript and `export` have cursors that do.

**Not built.** `Feed` needs the same count of restarts beside its cursor. Its callers within the product, such as the gateway and statements, must then pass it.

**Test.** `TestAFeedsCursorOfTheLostChainSkipsNothingInSilence` is expected to fail.
