# Bug 665: a failed trade lost its place to a younger one

**Found by** an independent model-run test of the core.

**How it showed.** A payment of 80 failed at the cut-off, and its account got 100 overnight. A payment of 100 that was due only on the next day took that.

**Cause.** A cycle netted all normal trades before it tried any alone, and netting goes by value.

**Fix.** In version 3 the trades of earlier days are tried before netting, as those with priority are. If netting would have taken such a trade, the rest of that set can still settle.

Offers for today's trades can now be left over while a window is netted. A random day showed that netting must then look up again the offers of the positions that it touches.

**Cost.** `BenchmarkNight/500000` takes 30 s of blocks, as before.

**Test.** The last part of the script `cut-offs`.
