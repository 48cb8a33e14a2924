# Bug 1496: after a restart, cancelled, held and frozen trades settle before anyone can act

**Found by** an independent model-run review.

**How it showed.** Three dated trades were in a backup. One was then cancelled, one held, and the third's account frozen. A restart undid those orders, and the due time passed in the outage. All three settled in the first block, before any desk had confirmed the restart.

**Cause.** `beginBlock` runs the settlement clock up to the block's time before the first instruction, and a restart's block is no exception.

**Fix.** `restart lost` writes the holds and cancellations that were undone. From protocol version 5, a restart that rests on the operators alone [puts off](../../docs/specification/restart.md#after-a-possible-loss) every open trade, payout and running notice until 30 minutes after the chain moves. They then await their date, so a hold, a cancellation or a freeze acts on them as usual.

| Option | Why not |
|---|---|
| Give the clock no budget for 30 minutes | A request about a due trade awaits its turn, and the clock doesn't see a later freeze. Each would need a way to overtake, and contested transfers would wait too. |
| Run the ledger as of the base's time | Instructions would settle after their expiry, and new notices would be short. |
| Have the ledger hold each trade, or rest it | A rest ends by the cut-off, and a hold needs a second pass and new state. |

A first try went only by a declared loss. But if every disk is from a backup, no file shows a loss to declare.

Moving the due time needs no new state, and goes the way that a change of cut-offs does. An emergency block is dated just after its parent, so the first block that is dated after the draft does it too.

**Cost.** A trade that was due in the outage settles 30 minutes late, on the next day if that misses its cut-off, and lapses if it gives up sooner. The pass has no budget, and first finishes any night that the base was in, so that one block may take as long as that night. Versions up to 4 keep the bug. The first fix missed sweeps (bug 1839), and the pause causes bug 1930.

**Tests.** `TestADeskHasTimeToRenewAHoldAfterARestart` on real processes, `TestADeclaredLossPutsOffTradesAndNoticesUntilDesksHaveHadTheirTime`, and `TestTheSameHoldsOnADayThatIsHeldBackAfterADeclaredLoss`, which agrees with the plain ledger at every budget (500 days were played).
