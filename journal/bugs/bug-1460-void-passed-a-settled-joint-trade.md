# Bug 1460: `void` succeeded for a jointly signed trade that had settled

**Open.** The commands no longer pass a trade that has settled. One that is still on its way is left, and so are the clients' `Void` and `void`.

**Found by** a model-run review of the known issues and the deleted tests, and then by an independent model-run test of the first fix.

**How it showed.** Seller and buyer signed one trade together. The buyer voided its ref, and got status 0 though the trade had settled. Release 0.2 failed, and named the trade.

**Cause.** A key that signs together with the sender's has no ref of its own. The fix of [bug 556](bug-556-cosigners-void.md) deleted the search of the history, which had also covered such trades.

**Fix.** `void`, a `VOID` line and a repeated `cancel` or `release` search the member's history, from its newest outcome back. They succeed only if they have read it all. If a part is pruned or the time runs out, they have status 3. A desk whose key never signs so gives `--own-refs`, and nothing is searched. A trade that the member cosigned under a ref of its own is not counted, since `void` of that ref shows it.

**A first fix was in part.** It stopped after 65,536 outcomes and 5 s more, or at pruned blocks, and then succeeded with a note. So the answer depended on the machine's speed: it was right behind 2 million outcomes, and wrong behind 3.6 million. It also failed the `void` of an own ref for a trade that was cosigned under another.

**Cost.** Without `--own-refs`, a `void` needs the member's whole history, so an archive once relays have pruned it. Behind 3.6 million outcomes it took 17 s, on loopback and busy cores. A very large member must give the flag.

**What is left.** The trade may still be on its way when the other signer voids. And the clients' `Void` and `void` speak only of the member's own refs: a search in each call would read the whole history for each line of a file. These ways to the root were thought through, and none was built:

- To sign under the sender's ref by default. Refs such as `T-1` recur between firms, so it would refuse sound trades, use up the signer's later refs, and put each trade of a file in an envelope of its own. `--cosigner-ref` gives a desk that guarantee today.
- A rule of version 5 that refuses a signature without a ref if its member has voided the sender's ref. The ledger forgets old refs, and only a signer's `Checked` covers those, which such a signature lacks. It would also refuse other firms' later trades of that ref, which is what undid the retractions of bug 556.
- A rule that puts the sender's ref among each signer's keys in the history, without using it up. The search would then be one lookup in the cache, in both clients. But it changes the history's proofs, does nothing for earlier trades, and doesn't stop one that is on its way.

**Test.** `TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine`, `TestVoidKnowsOfACosignedTradeBehindManyOutcomes`, `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned`, `TestVoidTakesATradeThatWasCosignedUnderAnOwnRefByThatRef`. `TestAVoidStopsWhatItsKeyHasSignedTogetherWithTheSender` and `TestTheClientsVoidKnowsOfASettledTradeThatItsKeyHasSigned` are expected to fail.
