# Bug 156: a hold waited for every request before it about other trades, and its trade settled meanwhile

**Known issue.** If a back office releases and then holds each of many trades that are older than its gateway, or between its own accounts with the same terms, each trade takes about 4 s in turn. One that has yet to be reached can settle before its hold. Send the holds in a batch of their own.

**Found by.** A review of the fix for bug 137, on real processes.

**How it showed.** A member had 25 open trades from before its gateway's first start. It sent a hold or a release for each, in turn. The last hold was answered after 50 s, and its trade had settled at 15 s.

**Cause.** Since the fix for bug 137, any trade without an entry may be the other side of any other. A message waited for every earlier one that did something else to such a trade, so the requests made one chain, with a receipt at each link.

**Fix.** In part. A hold or a cancellation waits only for its own TxId, since it frees nothing by coming early. An instruction or a release waits for the other side's holds and cancellations, and for nothing else of that side.

**Cost.** A hold or a cancellation of one side of a trade between own accounts may overtake an earlier instruction or release of the other, and stop a trade that would have settled in the order of the files. A release still waits for earlier holds of trades that may be its other side. So a burst that releases and then holds each of many such trades still takes two receipts for each trade, during which those not yet reached stay as they were.

**Rerun.** All 25 requests were answered in 4.2 s, and the trade stayed on hold.

**Test.** `TestHoldsAndReleasesOfDifferentOldTradesTakeTwoRounds`, and for what is open `TestReleasingAndThenHoldingEachOfManyOldTradesTakesFewRounds`
