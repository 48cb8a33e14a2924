# Bug 665: a failed trade lost its place to a younger one

**Found by** an independent model-run test of the core.

**How it showed.** A payment of 80 failed at the cut-off, and its account got 100 overnight. A payment of 100 that was due only on the next day took that.

**Cause.** A cycle netted all normal trades before it tried any alone, and netting goes by value.

**Tried.** We first had the trades of earlier days tried before netting. An independent model-run test showed that one then took the balance that a `top` trade needed in that netting.

**Fix.** In version 3, netting protects a trade that is falling due again as it does one with priority, behind all of those.

**Cost.** Each morning's first cycle searches for the failed trades, within the same 8 million steps.

**Test.** The last two parts of the script `cut-offs`.
