# Bug 123: a payment that had settled was answered `ref already used`

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** `tidewater pay` was killed, and run again at once without its file of signing times. With an observer as its own node, 12 of 40 second runs said `refused: ref already used`, though the payment had settled. The guide then says to use a new ref.

**Cause.** Both copies landed in one block. The command asked what had used the ref, in order to get the first receipt, and took the word of a node that lacked that block that nothing had.

**Fix.** The refusal proves that the ref is used. So `Reconcile` asks until some node shows the receipt of that use, and the command fails, with no refusal, if none does.

**Cost.** If every node in reach has pruned that receipt, different terms under an old ref get an error at the timeout, and not the refusal.

**Rerun.** All of 90 second runs said `settled`: 20 with an observer, 45 with relays and 25 of `submit`.

**What the fix left.** `cosign --submit` never asked what had used the ref, and said `refused` of a trade that a standby had drafted and settled. With the sender's key it now asks, and gives that receipt, as it did in the tester's rerun. Nobody else can ask, so without that key it reports no refusal, but says that the instruction may have settled with another stamp. And a single command's advice to ask an archive was replaced by "no ending yet", since it comes at the timeout. It is now shown.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`.
