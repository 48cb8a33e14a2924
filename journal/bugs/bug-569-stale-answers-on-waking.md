# Bug 569: a node that had just woken called a confirmed transfer unknown

**Found by** an independent model-run test of the fixes of bugs 436 and 437.

**How it showed.** For up to 0.6 s after a pause, a relay or an observer called a transfer unknown that had been confirmed meanwhile: in 13 of 15 returns, and in none with the fix.

**Cause.** What was queued during the pause counted as fresh word when it was read.

**Fix.** After over 4 s without a notice, a ledger node or an observer says nothing of the present until it has a final block that is dated after the silence. If none comes, it speaks again after 8 s, as a node that is cut off does.

**Open.** A shorter pause is not noticed. After one of 3 s, a confirmed transfer was unknown for up to 0.12 s. `TestANodeIsInDoubtAfterAShortPauseToo` is expected to fail.

**Cost.** Such questions get `unavailable` for about a block longer after a pause. Submissions and receipts don't wait.

**Test.** `TestANodeThatHasWokenIsInDoubtUntilItHasABlockOfThePresent`
