# Bug 1460: `void` succeeded for a jointly signed trade that had settled

**Open.** The regression is mended, and two older cases are left.

**Found by** a model-run review of the known issues and the deleted tests.

**How it showed.** Seller and buyer signed one trade together. The buyer voided its ref, and got status 0 though the trade had settled. Release 0.2 failed, and named the trade.

**Cause.** A key that signs together with the sender's has no ref of its own. The fix of [bug 556](bug-556-cosigners-void.md) deleted the search of the history, which had also covered such trades.

**Fix.** `void`, a `VOID` line and a repeated `cancel` or `release` search the member's history again, from its newest outcome back. They read the last 65,536 outcomes or fail, unless those are pruned, and older ones for 5 s. Release 0.2 read at most 65,536, and gave up after 5 s. A note says what was left out.

**Cost.** `void` reads that history: with 30,000 outcomes on loopback it took 1.0 and 1.3 s, where release 0.3 took 0.4 and 0.5 s. For the largest members it takes over 5 s.

**What is left.** The trade may lie beyond the search, or may still be on its way when the other signer voids. Both need a joint signature to use a ref of each signer's, and so do the clients' `Void` and `void`, which speak only of the member's own refs.

- To sign under the sender's ref by default was rejected. Refs such as `T-1` recur between firms, so it would refuse sound trades, use up the signer's later refs, and put each trade of a file in an envelope of its own. `--cosigner-ref` gives a desk that guarantee today.
- To fail whenever the history is incomplete was rejected, since every `void` would then need an archive and the member's whole past.

**Test.** `TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine`, `TestVoidKnowsOfACosignedTradeBehindManyOutcomes`. `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned` and `TestAVoidStopsWhatItsKeyHasSignedTogetherWithTheSender` are expected to fail.
