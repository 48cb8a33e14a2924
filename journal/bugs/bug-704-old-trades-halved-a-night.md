# Bug 704: many failed trades halved what the next night settled

**Found by** us, as we measured the first fix of [bug 665](bug-665-a-failed-trade-lost-its-place.md).

**How it showed.** Of 100,000 trades in tight chains, a quarter had failed the day before. Under half of the value settled, of the old trades too.

**Cause.** That fix gave older trades all the protection of priority. If a search runs out, netting holds back all of that trade's rivals, and whatever depends on them. With thousands of older trades, many searches run out. And unlike a trade with priority, an older one is not retried after the window, so the next pass held the same rivals back.

**Fix.** An older trade whose search runs out holds nothing back. Each row is one run of `BenchmarkDay/100000-aged`.

| | All value | Old trades' value | Longest block |
|---|---|---|---|
| No regard for age | 91.8% | 92.5% | 1.0 s |
| The first fix of bug 665 | 42.4% | 47.6% | 1.4 s |
| With claims for seniors too | 41.8% | 47.0% | 1.7 s |
| **Those, and no holding back** | 91.7% | 92.5% | 1.2 s |

**Cost.** Such a trade can be passed over, which is part of bug 665.

**Test.** `TestYesterdaysFailuresDoNotHalveANight`.
