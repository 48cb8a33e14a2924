# Bug 931: after a restart, a feed's cursor can skip outcomes

**Found by** [a model-run review](../review-of-desks-at-a-restart.md). It is what is left of [bug 915](bug-915-a-programs-cursor-skipped-outcomes.md).

**How it shows.** A program stores the number of its next outcome, from Go's `Feed` or the bare API. It stops at a restart, as it should. If its owner confirms the restart and doesn't rewind, it goes on from that number on the kept chain, and skips what that chain has below it.

**Cause.** The protocol's cursor doesn't say which chain it is of. `Outcomes`, TypeScript and `export` have cursors that do.

**The fix.** `receipt.Cursor`, and the API's `Feed` and `WatchOutcomes`, carry the count of restarts. `receipt.CheckCursor` is the one rule, for the node, the verifier, `Feed` and `Outcomes`: a cursor with another count is refused, unless it is only a height up to the common one.

The first draft refused only numbers, as bug 915's fix had. But a page also hands out `complete_height`, and `History` is naturally called again from `last + 1`, so heights and times skip in the same way. TypeScript now refuses those too. The price is that a height or a time which a program chooses after a restart must say so. The product's callers set `OfThisChain`: they have either just chosen the cursor, or compare the history's roots, as the gateway, `export` and the cache of keys do.

**Tests.** `TestAFeedsCursorOfTheLostChainSkipsNothingInSilence`, `TestAfterARestartACursorMustCountIt` for the API, and `restarts.test.ts`.
