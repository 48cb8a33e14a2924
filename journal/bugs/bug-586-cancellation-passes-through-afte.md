# Bug 586: a cancellation passes a release through an AFTE link

**Found by** an independent model-run test of the fix of bug 576.

**How it shows.** Through the gateway, a cancellation can pass the earlier release of a trade that is linked to it by `AFTE` and `WITH`. That trade then settles alone.

**Cause.** `groupOf` and `heldBy` follow only `WITH`, though a failure also spreads along `AFTE`.

No fix has been tried, and no test shows it.
