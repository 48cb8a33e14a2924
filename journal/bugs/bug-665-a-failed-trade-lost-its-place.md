# Bug 665: a failed trade lost its place to a younger one

**Found by** an independent model-run test of the core.

**How it showed.** A payment of 80 failed at the cut-off, and its account got 100 overnight. A payment of 100 that was due only on the next day took that.

**Cause.** A cycle netted all normal trades before it tried any alone, and netting goes by value.

**Tried.** We first had the trades of earlier days tried before netting. An independent model-run test showed that one then took the balance that a `top` trade needed in that netting.

**Fix, in part.** In version 3, netting protects a trade of an earlier day as it does one with priority, behind all of those.

**Cost.** Netting also searches for those trades, within the same 8 million steps.

**Open.** Netting takes neither parts nor linked trades. For those with priority it keeps cover back by claims, but it makes none for age. Nor does it on a night of several windows, if the two are in different ones. We have not tried that.

**Test.** Two parts of the script `cut-offs`. `TestAnOlderTradesPartGoesBeforeAYoungerTrade` is expected to fail.
