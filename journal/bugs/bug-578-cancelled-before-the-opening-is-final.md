# Bug 578: cancellations that are signed before a repo's opening is final make it a sale

**Found by** an independent model-run test of the fix of bug 548, on real processes.

**How it shows.** The opening's block is proposed, and the chain stalls. Both desks still see "awaiting date", and cancel. The repo opens, and its closing leg is cancelled. With no fault it hit 1 or 2 of 16 repos that were cancelled as their cash came.

**Cause.** `isTooLateFor` compares the signing time with the block's time, which is that of its proposal. Nobody can know of the opening until it is final.

**Fix.** A `CANCEL` says whether it is for the closing leg, and finds nothing otherwise. No client sets that from the repo's status, which would only move the race. The gateway goes by the message's direction. A hold still stops whichever leg is open, unless it was signed before the opening: it can be taken back, and the gateway must be able to send it without knowing the trade.

**Cost.** A new flag in signed bytes, in protocol version 3. Programs that cancel closing legs must give it.

**Test.** The ledger's script `bug-548`, and `TestOnlyACancellationWithTheClosingLegsDirectionEndsThatLeg`.
