# Bug 1941: a trade that was matched again after a restart lost its market claim

**Found by** an independent model-run check of clients' records, in which 5 of 152 claims were missing after a fork. The fix of [bug 1496](bug-1496-stopped-trades-settle-as-a-restart-begins.md) had caused it.

**How it showed.** A restart kept the seller's side of a trade for today, and the buyer sent its own again. The pause ran past the day's end, which was a coupon's record time. The seller kept the coupon.

**Cause.** A match takes over the time to which its earlier side was put off. It took its first day from that time too, so it did not count as due on the record date.

**Fix.** Its first day comes from the time at which it would have been due, as for a trade that was matched before the restart. So do its rank and its last moment. This changes only protocol version 5.

**Tests.** `TestATradeThatIsMatchedInThePauseKeepsItsDayAndItsClaim`, and `TestTheSameHoldsOnADayThatIsHeldBackAfterADeclaredLoss`.
