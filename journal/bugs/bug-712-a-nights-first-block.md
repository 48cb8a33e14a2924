# Bug 712: ten members can make a night's first block take over an interval

**Found by** us, with `BenchmarkWorstBlock/contests/10`.

**How it shows.** The block takes 2.2 s on an idle AMD EPYC, where the aim is 2. On a busy Xeon it has taken 4 s.

**Cause.** It is full of transfers that must all wait. The first also had the ledger add up two million trades that had just fallen due, outside the budget.

**Partly mended.** Those trades are now [added up beforehand](../a-night-without-pauses.md#adding-up-the-night-beforehand), and are gone from the block's profile. What is left is the entry of its waiting transfers, each of which takes the room of a plain one.

**Test.** `TestANightsFirstTransferDoesNotAddUpTheNight` holds the mended part. Only the benchmark shows the rest, since tests never measure time.
