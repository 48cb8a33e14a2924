# Bug 156: a hold waited for every request before it about other trades, and its trade settled meanwhile

**Known issue.** If a back office releases and then holds both sides of each of many trades between its own accounts, in turn, and those trades are older than its gateway or have the same accounts, bond and quantity, each side takes about 4 s. They reach the ledger in the order of the files, but a trade that has yet to be reached, and is not on hold, can settle meanwhile. Send the holds in a batch of their own.

**Found by.** A review of the fix for bug 137, on real processes.

**How it showed.** A member had 25 open trades from before its gateway's first start. It sent a hold or a release for each, in turn. The last hold was answered after 50 s, and its trade had settled at 15 s.

**Cause.** Since the fix for bug 137, any trade without an entry may be the other side of any other. A message waited for every earlier one that did something else to such a trade, so the requests made one chain, with a receipt at each link.

**Fix.** In part. A hold or a cancellation waits only for its own TxId, since it frees nothing by coming early. (For a cancellation that was [not quite true](bug-164-an-early-cancellation-freed-a-trade.md).) An instruction or a release waits for the other side's holds and cancellations, and for nothing else of that side.
When a release has to wait so, the gateway also lists the member's open trades, which gives it the terms of those that are older than itself. And two deliveries, or two receipts, are no longer taken for sides of one trade.

**What is left.** No receipt or listing says which two sides have matched, and a listing shows only one of them. Sides that alternate, and could all match each other, still make one chain.

**Cost.** A hold or a cancellation of one side of a trade between own accounts may overtake an earlier instruction or release of the other, and stop a trade that would have settled in the order of the files. A burst of requests about old trades may cost a listing of all the member's open trades.

**Rerun.** All 25 requests were answered in 4.2 s, and the trade stayed on hold.

**Test.** `TestHoldsAndReleasesOfDifferentOldTradesTakeTwoRounds`, `TestReleasingAndThenHoldingEachOfManyOldTradesTakesFewRounds`, `TestReleasingAndThenHoldingManyEqualDeliveriesBetweenOwnAccountsTakesFewRounds`, and for what is open `TestReleasingAndThenHoldingBothSidesOfManyEqualTradesTakesFewRounds`
