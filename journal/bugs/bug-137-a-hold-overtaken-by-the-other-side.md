# Bug 137: a hold was overtaken by a later message about the other side of the same trade

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A trade between a member's own accounts was instructed as two sides, D and R. The back office instructed D, held D and instructed R, and the trade settled in 2 runs of 3. With both sides on hold, it released R, held R and released D, and the trade settled in 4 of 4. In the order of the files it was never free.

**Cause.** The gateway kept order by TxId, and such a trade has two. The hold waited for the receipt of the message before it, and the message about the other TxId went at once.

**Fix.** A message about one side of such a trade also waits for earlier messages that do something else to any side with the same accounts, bond and quantity. A trade that the gateway has no entry for may be such a side, with any terms.

**Cost.** Such messages wait for a receipt at each change between instructing, holding, releasing and cancelling, even if they are about different trades. A burst of one kind waits for nothing.

**Rerun.** The trade stayed on hold in all of the tester's cases.

**Test.** `TestAHoldIsNotOvertakenByTheInstructionOfItsTradesOtherSide`, `TestAHoldIsNotOvertakenByTheReleaseOfItsTradesOtherSide`
