# Bug 665: a failed trade lost its place to a younger one

**Found by** an independent model-run test of the core.

**How it showed.** A payment of 80 failed at the cut-off, and its account got 100 overnight. A payment of 100 that was due only on the next day took that.

**Cause.** A cycle netted all normal trades before it tried any alone, and netting goes by value.

**Tried.** We first had the trades of earlier days tried before netting. An independent model-run test showed that one then took the balance that a `top` trade needed in that netting.

**Fix, in part.** In version 3, netting protects a trade of an earlier day as it does one with priority, behind all of those.

Netting takes neither parts nor groups, and sees one window at a time. For such a trade, a *senior*, it now makes a claim.

| Option | Against it |
|---|---|
| The claims that priority has (argued) | They keep all that a position gets, until a drain. Normal trades are drained only after the last window, so a younger circle that doesn't wait would be refused beside ample cover |
| A strict pass by age (argued) | One hopeless old trade would keep its account out of that pass, on every night |
| **Claims for exactly what the senior can use** | Kept |

**Cost.** Protocol version 3. In single runs of `BenchmarkDay/100000-aged`, the longest block took 1.2 s and the night 10 s, against 1.0 s and 8 s with no regard for age. 91.7% of the value settles, against 91.8%.

**What that left open.** A trade against payment that can settle only in part makes no claim, since that caused [bug 730](bug-730-a-poor-buyers-claim-refused-trades.md).

Also, a window can't be paused, so its work must be bounded.

- It looks at 64 seniors of a position, and 32,768 in all. That bound is our choice, and no proof says that it must stay: a search that could pause between blocks would lift it.
- The search for an older trade can run out, as [that for priority can](../limit-priority-in-a-large-circle.md), and sooner if its member has thousands. We tried holding its rivals back then, which was [bug 704](bug-704-old-trades-halved-a-night.md).

These claims caused [bug 716](bug-716-a-vain-claim-refused-a-circle.md), and left [bug 718](bug-718-a-senior-still-loses-its-cover.md). A trade that comes `after` another makes no claim until that has settled, whatever its priority or age.

**Fix.** Protocol version 4 has no claims. [One checked run](../checked-netting.md) takes all that is due, groups and parts included. Versions 2 and 3 keep the bug.

**Test.** The scripts `cut-offs` and `seniors`, and `TestAnOlderTradesPartGoesBeforeAYoungerTrade`. `TestAnOlderSaleInPartsGoesBeforeAYoungerTrade` and `TestAnOlderTradeKeepsItsCoverBehindManyThatAreTooLarge` fail without version 4.
