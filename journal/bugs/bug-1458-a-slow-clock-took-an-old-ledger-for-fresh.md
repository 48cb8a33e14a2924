# Bug 1458: a desk with a slow clock took an old ledger for fresh

**Found by** a model-run review of the known issues, which had listed it as a limit of any design.

**How it showed.** A desk's clock was two minutes slow. Over 20 s after a member's suspension, a relay that was cut off gave that member as active.

**Cause.** Only the caller's clock judged whether a block was fresh.

**Fix.** [The nodes' clocks judge too](../open-now.md#two-clocks): in the API, in Go and the gateway, and in TypeScript. A node also counts on from its newest block, so it knows that it is cut off even if its own clock is slow or the chain's time is ahead.

**Cost.** Each acknowledgement has 7 more bytes. Each TypeScript read makes one more call. A node with a fast clock can't answer reads, as a desk with one can't. An early `Tidewater-Sent-At` no longer stands for `allow_stale`, though 0 does. Nodes of release 0.3 give no time, and so no protection.

**Test.** `TestALiarACutOrASlowClockLeavesEachReadTheSameOrMakesItFail`, `TestAReadOfAnOldLedgerFails`, `TestEveryReadIsFreshOrFails`, and the TypeScript client's `freshness.test.ts`.
