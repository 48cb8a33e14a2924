# Bug 698: an observer that was cut off called a confirmed transfer unknown

**Found by** an independent model-run test of the fix of bug 648, which had taken away the relays that would have corrected it.

**How it showed.** For as long as the cut lasted, a desk got `unknown`, old positions and an empty export, with status 0.

**Cause.** The observer took a cut for a stall, in which its ledger is still the present one.

**Fix.** In a stall, relays give their height as each stream opens. An observer that has had no word at all for two block intervals and 2 s says nothing of the present, until a relay speaks again. It still gives receipts. As a stall goes on, streams last longer, and it allows up to four intervals and 8 s more.

**Cost.** Such questions fail while no relay is in reach, even if the chain has stalled. For those first seconds of a cut the answers can still be old, as in [bug 569](bug-569-stale-answers-on-waking.md).

**Test.** `TestEveryReadIsFreshOrFails`.
