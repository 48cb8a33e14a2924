# Bug 1579: the first order's rejection returned bonds that the second paid for

**Found by** an independent model-run test of the agent's log.

**How it showed.** The owner mended a closed account and said `.unsent`. The first order's `RJCT` then came, and the bonds went back. The second order was paid.

**Cause.** Both orders had the same ids.

**Fix.** An order after `.unsent` has three random characters more in its `MsgId` and `InstrId`, which the log keeps. Only a rejection that gives one of those counts. A link that answers by UETR alone then needs the owner's `.refused`. If both the log and the folders lose the second order, that is [bug 1712](bug-1712-a-forgotten-second-order.md).

**Test.** `TestOnlyTheRejectionOfTheLastOrderReturnsTheBonds`, `TestRestoredFoldersDoNotMakeTheFirstOrderTheLast`, `TestARejectionThatWasReadBeforeASecondOrderIsNotFiledAfterIt` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
