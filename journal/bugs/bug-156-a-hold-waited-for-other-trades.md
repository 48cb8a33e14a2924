# Bug 156: a hold waited for every request before it about other trades, and its trade settled meanwhile

**Found by.** A review of the fix for bug 137, on real processes.

**How it showed.** A member had 25 open trades from before its gateway's first start. It sent a hold or a release for each, in turn. The last hold was answered after 50 s, and its trade had settled at 15 s.

**Cause.** Since the fix for bug 137, any trade without an entry may be the other side of any other. A message waited for every earlier one that did something else to such a trade, so the requests made one chain, with a receipt at each link.

**Fix.** A hold or a cancellation waits only for its own TxId, since it frees nothing by coming early. (For a cancellation that was [not quite true](bug-164-an-early-cancellation-freed-a-trade.md).) An instruction or a release waits for the other side's holds and cancellations, and for nothing else of that side.
When a release has to wait so, the gateway also lists the member's open trades, which gives it the terms of those that are older than itself. And two deliveries, or two receipts, are no longer taken for sides of one trade.

**Equal trades between own accounts** still made one chain, since we thought that nothing says which two sides have matched. But the listing has both, one after the other. A match is for good, so once it is listed, a release waits only for the holds and cancellations of that other side, and a cancellation for nothing of it. Sides that are unmatched keep the wider rule, but can't settle. They are looked up again after each block, for as long as a request waits for another side.

**Cost.** A hold or a cancellation of one side of a trade between own accounts may overtake an earlier instruction or release of the other, and stop a trade that would have settled in the order of the files. A burst of requests about old trades, or trades between own accounts, may cost a listing of all the member's open trades, and one in each block while sides are unmatched. Releasing and then holding both sides of a trade takes four receipts, once the listing has come. Until credible nodes give it, the requests go one after the other, as before.

**Rerun.** All 25 requests were answered in 4.2 s, and the trade stayed on hold. With both sides of 12 equal trades released and held, 9 trades settled during a chain of 96 s. Now none does, and all 48 requests are answered in 8 to 10 s, whether or not the trades are older than the gateway.

**Test.** `TestHoldsAndReleasesOfDifferentOldTradesTakeTwoRounds`, `TestReleasingAndThenHoldingEachOfManyOldTradesTakesFewRounds`, `TestReleasingAndThenHoldingManyEqualDeliveriesBetweenOwnAccountsTakesFewRounds`, `TestReleasingAndThenHoldingBothSidesOfManyEqualTradesTakesFewRounds`, `TestNoTradeSettlesWhileItsHoldWaitsForRequestsAboutEqualTrades`, `TestAReleaseWaitsForTheHoldOfItsOwnOtherSideAmongEqualOnes`
