# Bug 880: T+N was counted without a holiday that had been confirmed

**Found by** a [model-run review](../review-of-fresh-reads.md).

**How it showed.** The operators added a holiday while a node was cut off. Through that node, `--settlement-date T+3` signed for a day too early, with status 0. Once sent, such a trade settles early, or never matches.

**Cause.** Sending read a stale calendar, so that a repeat would get its receipt in a stall.

**Fix.** It reads a fresh one. A stale one serves only if every ref that it dates is used already. Otherwise the command waits for a fresh one, and signs nothing if the holidays differ.

**Cost.** In a stall, a repeat with T+N takes up to 10 s longer, and a new instruction with T+N is not sent until the chain moves.

**Test.** `TestNoDateIsCountedByANodeThatHasMissedAHoliday`
