# Bug 1496: after a restart, cancelled, held and frozen trades settle before anyone can act

**Open.**

**Found by** an independent model-run review.

**How it showed.** Three dated trades were in a backup. One was then cancelled, one held, and the third's account frozen. A restart undid those orders, and the due time passed in the outage. All three settled in the first block, before any desk had confirmed the restart.

**Cause.** `beginBlock` runs the settlement clock up to the block's time before the first instruction, and a restart's block is no exception.

**What is done.** `restart lost` writes the holds and cancellations that were undone, and names each trade that had been stopped and has settled since. That is in time only for a trade that is not yet due.

**What is left.** From protocol version 5, a restart that declares a loss should hold back due times and notices for a while. No code has been tried. By reading, it is not enough to stop the clock: a cancellation of a due trade waits for the clock, and so would come after the trade. The pause must be part of the ledger's state, of the plain model too, and must say what becomes of cut-offs, lapses and locks that fall within it.

**Test.** `TestADeskHasTimeToRenewAHoldAfterARestart`, which is expected to fail.
