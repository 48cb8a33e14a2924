# Bug 651: after a stall, what came later took a due trade's cover

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A covered purchase fell due in a stall of 14 s. A payment that was sent, or fell due, 7 s later took its cash, and it missed its cut-off. A coupon lapsed in the same way.

**Cause.** The clock made up for missed cycles only before a last call. Without one, the next block's instructions came first, and all that had fallen due shared one cycle.

**Fix.** In a stall, the clock runs a cycle within one interval of whatever needs one. [Bug 580](bug-580-stall-lapses-a-covered-circle.md) had feared that such times would show the budget, through the funded trades that overtake. They don't, since those leave their due times on the agenda, and these now move the clock.

Two things were missing at first. Another such test showed that a credit after a cycle's netting needs a further cycle. And on random day 2462 an overtaking trade caused a cycle, by a notice for a follower that had lapsed.

To run every missed cycle would cost 43,200 for a day's stall, nearly all of them idle.

**Cost.** Protocol version 3. A block that is over 250 ms late may begin with a cycle. A rest that ends in a stall causes none.

**Test.** The ledger's script `stalls`. In 13 others, outcomes between distant blocks now count as of earlier times. One case each of `funded` and `links-and-keys` got a closing block, so that it has no stall.
