# Bug 1422: the agent returned bonds that it had paid for

**Found by** a model-run review of the design.

**How it showed.** A restart undid two starts of payments. One buyer was then suspended, and the other left the file of accounts. The agent cancelled both locks, and was healthy. Nor did it name payments whose trades were given up.

**Cause.** It took any refusal before its own payment for proof that no earlier run had paid.

**Fix.** It cancels only if [its log](../agents-log.md) shows no order. Otherwise it starts the payment again until the ledger allows that. It names each payment that a restart of either network has parted from its delivery, and ends when the cash network needs a restart confirmed.

**Test.** `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`, `TestAPaidLockIsNotReturnedWhenItsStartIsRefused` and `TestAPaymentThatTheCashNetworkGivesUpIsNamed`.
