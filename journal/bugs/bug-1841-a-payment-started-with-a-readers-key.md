# Bug 1841: the agent started a payment with a key that could not pay

**Found by** an independent model-run test of access, by reading. The test reproduces it.

**How it showed.** A buyer's key on the cash network was a user that may only read, or whose prefix the agent's refs lack. The agent marked the lock `being paid`, and its payment then got no outcome.

**Cause.** `Network.Prepare` tried only whether the key could read the account.

**Fix.** For a user it also asks for the role and the prefix, at most every 10 s. The lock stays as it is, and can be cancelled.

**Test.** `TestNoPaymentStartsWithAKeyThatCannotPay`.
