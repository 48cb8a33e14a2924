# Bug 713: mixed priorities halve what a large night settles

**Found by** us, with `BenchmarkDay`.

**How it showed.** Of 200,000 trades in tight chains, two-thirds have priority. The first cycle settles 39% of the value.

**Cause.** So many searches for trades with priority run out that netting holds back most of their rivals, and whatever depends on those.

**Tried.** Holding nothing back, as for [older trades](bug-704-old-trades-halved-a-night.md). At least 80% then settles. But a normal trade takes the cash of one with priority in `TestATradeWhoseSearchRunsOutStillGetsWhatComesWithoutARival`, which is [bug 35](bug-35-priority-loses-its-cash.md) again. We did not keep it.

**Fix.** Protocol version 4 holds nothing back. [One checked run](../checked-netting.md) takes all that is due, groups and parts included. Versions 2 and 3 keep the bug.

**Test.** `TestPrioritiesDoNotHalveALargeNight`.
