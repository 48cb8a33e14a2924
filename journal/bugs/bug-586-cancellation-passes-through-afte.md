# Bug 586: a cancellation passes a release through an AFTE link

**Found by** an independent model-run test of the fix of bug 576.

**How it shows.** Through the gateway, a cancellation can pass the earlier release of a trade that is linked to it by `AFTE` and `WITH`. That trade then settles alone.

**Cause.** `groupOf` and `heldBy` follow only `WITH`, though a failure also spreads along `AFTE`.

**Fix.** Both are gone. A cancellation follows the same links as a release does, and waits for the instructions and releases that it meets: see [the order of messages](../gateway-order.md#cancellations). A later release could pass it too, and was then undone. That now waits.

**Cost.** Such a cancellation waits, with its trade on hold.

**Test.** `TestACancellationAndAReleaseKeepTheirOrderThroughAnAFTELink`, and the random sequences.
