# Bug 576: a cancellation passes a linked release

The gateway's test of random sequences found it, in 3 of 10,000. NEW is `WITH` the matched OLD. OLD is released, and NEW is cancelled. In that order the ledger holds OLD again. The cancellation came first, so the release lifted that hold, and OLD settled alone.

**Cause.** A cancellation passes what is about another trade, though it can hold that trade.

**Fix.** It withdraws its group's unsent releases, as a hold does its own trade's, and waits for those that have left.

**Cost.** Such a cancellation can wait a block.

**Test.** `TestAnEarlierReleaseDoesNotLiftTheHoldThatALinkedTradesCancellationBrings`, and the sequences 3650, 3696 and 6943.
