# Bug 123: a payment that had settled was answered `ref already used`

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** `tidewater pay` was killed, and run again at once without its file of signing times. With an observer as its own node, 12 of 40 second runs said `refused: ref already used`, though the payment had settled. The guide then says to use a new ref.

**Cause.** Both copies landed in one block. The command asked what had used the ref, in order to get the first receipt, and took the word of a node that lacked that block that nothing had.

**Fix.** The refusal proves that the ref is used. So `Reconcile` asks until some node shows the receipt of that use, and the command fails, with no refusal, if none does.

**Cost.** If every node in reach has pruned that receipt, different terms under an old ref get an error at the timeout, and not the refusal.

**Test.** `TestAPaymentThatHasSettledIsNotCalledRefusedOnTheWordOfANodeThatIsBehind`
