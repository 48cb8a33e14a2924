# Bug 712: ten members can make a night's first block take over an interval

**Found by** us, with `BenchmarkWorstBlock/contests/10`.

**How it shows.** The block took 1.97 and 2.01 s on an idle AMD EPYC at `995e35bf`, where the aim is 2. An hour before it took 2.7 s there beside other work, and 3.2 to 5 s on a busy Xeon. One member's takes 1.1 s on that.

**Cause.** It is full of transfers that must all wait. The first also had the ledger add up two million trades that had just fallen due, outside the budget.

**Partly mended.** Those trades are now [added up beforehand](../a-night-without-pauses.md#adding-up-the-night-beforehand), and are gone from the block's profile. What is left is the entry of its waiting transfers, each of which takes the room of a plain one.

Such a block now leaves the clock alone, and its transfers share their extras. To refuse them beyond some number in a block would save a quarter more, but would let a flood have honest transfers refused.

A later profile, at 1.90 s on a busy EPYC, has 0.31 s in judging the contests and 0.82 s in entering the transfers, of which the register takes 0.34 and the queues 0.25. Nothing under those has over 0.2 s, so only a form that keeps a block's waiting transfers together, outside the register, would halve it. That is not built. Counting their sources, for [bug 1596](bug-1596-a-hold-waits-behind-rationed-payments.md), adds 0.06 s.

**Test.** `TestANightsFirstTransferDoesNotAddUpTheNight` holds the mended part. Only the benchmark shows the rest, since tests never measure time.
