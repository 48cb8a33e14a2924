# Bug 585: a transfer takes a due trade's cover in a backlog

**Found by** an independent model-run test of the fix of bug 573, which caused it.

**How it shows.** In a backlog, a transfer can take a due trade's cover, if a coupon completes that cover, or its sender has no room for more open instructions.

**Cause.** `isCredited` counts trades and not payouts. And a transfer that has no room to wait goes ahead of the clock.

**Fix.** One bound covers all that the clock may do to a position, and waiting has room of its own. Without any room a transfer is refused, and never goes ahead. See [turns.md](../turns.md).

**Cost.** While a payout is due in a backlog, a short transfer in its currency waits for its refusal.

**Test.** The ledger's script `contests`, and `TestTheSameHoldsWhenInstructionsContestTheBacklogsPositions`, whose days now have payouts.
