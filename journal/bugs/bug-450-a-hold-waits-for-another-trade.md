# Bug 450: a hold waits for another trade

An independent model-run test of the gateway found it. A hold waited for a stuck instruction that was linked to its trade, or for another request of its message. A cancellation between own accounts waited for any message at all. The trades settled.

**Cause.** Links held up every kind of request, a message was taken only whole, and the queue had a coarser rule of its own.

**Fix.** Requests are taken one by one, under [one rule of order](../gateway-order.md).

**Cost.** A release that waits for another trade is denied if a hold follows it.

**Test.** `TestAStopPassesAllThatWaitsForALinkedTrade`, `TestAHoldDoesNotWaitForAnotherRequestOfItsMessage`, `TestACancellationBetweenOwnAccountsDoesNotWaitForAnotherTrade`.
