# Bug 568: a file's `wait` false was dropped for a payout

**Found by.** An independent model-run test of the fixes.

**How it showed.** A `COUPON` line with a `give_up` and `wait` false waited, and took cash that came later.

**Cause.** The fix of [bug 484](bug-484-false-in-a-file-was-dropped.md) kept false only for trades.

**Fix.** It is kept for every kind, until the dates have been read.

**Cost.** None.

**Test.** `TestAPayoutThatSaysFalseDoesNotWait`.
