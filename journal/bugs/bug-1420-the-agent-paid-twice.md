# Bug 1420: the agent paid twice once the buyer had another account

**Found by** an independent model-run test of the connectors.

**How it showed.** After a restart had undone a delivery, or when the agent was set up again from `secrets.key`, the seller got USD 200 for a trade of USD 100.

**Cause.** A ref is used up only for one member of the cash network. The agent remembered no payment, and `books.json` covered only the locks that were open and started.

**Fix.** A synced [log](../agents-log.md) has each payment and its accounts before it is made. An agent whose log is missing, damaged or a copy pays for no older lock until its owner says so. It costs four lines for each lock, whose syncs are shared, and memory for each payment ever made.

**Test.** `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`, `TestAGivenUpTradeIsNamedAndThenDeliveredWithNoSecondPayment` and `TestAnAgentThatHasLostItsLogPaysForNoOlderLockUntilItsOwnerSaysSo`.
