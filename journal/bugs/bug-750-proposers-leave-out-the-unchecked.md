# Bug 750: in a peak, proposers leave out what they have yet to check

**Found by** a model-run study of the peak day on 2,000 validators, without AVX-512.

**How it shows.** 6.2% of rows missed their block, and each lost a whole pair of blocks. One proposer left out 59%.

**Cause.** The mempool's `Select` takes only batches that the proposer has checked, and `AwaitsChecks` waits at most 150 ms. That explains 20 of the 24 logged shortfalls.

**Fix.** A height's first proposer names them in advance of its checks, unless such a candidate has lately failed: see [fewer-batches](../fewer-batches.md#naming-batches-in-advance). So does a ticket that stands in for an absent one. A later ticket still takes only what it has checked.

**Test.** `TestASlowProposerLeavesOutNothingThatCameInTime`
