# Bug 928: after a restart, a signature without a time was believed too soon, or never

**Found by** [a model-run review](../review-of-restarts.md).

**How it shows.** One without a time was taken to be at most a day older than its expiry, though a draft lasts 32. So a check against the lost chain was believed, and could pay again once the ledger had forgotten the ref. A signature of `--send-later` has the time 1, so it counted as older than the restart for ever, and such a draft under a random ref got `CHECK_HISTORY` for good.

**The fix.** Both count as signed 32 days before their expiry. The price is that for up to 32 days after a restart, such a draft needs a ref that rises. One whose expiry is further off than a reservation lasts was still believed too soon, so the fix of [bug 930](bug-930-checked-names-no-chain.md) has replaced this one.

**Test.** `TestACopyThatWasCheckedOnALostChainDoesNotPayAgain`.
