# Bug 1460: `void` succeeded for a jointly signed trade that had settled

**Found by** a model-run review of the known issues and the deleted tests, and then by an independent model-run test of the first fix.

**How it showed.** Seller and buyer signed one trade together. The buyer voided its ref, and got status 0 though the trade had settled. Release 0.2 failed, and named the trade.

**Cause.** A key that signs together with the sender's has no ref of its own. The fix of [bug 556](bug-556-cosigners-void.md) deleted the search of the history, which had also covered such trades.

**Fix.** From protocol version 5 [the ledger keeps both facts](../joint-signatures.md): which refs a member has signed together with their senders, and which it has voided. A voided ref ends such a trade as `cancelled`. A `VOID` that comes too late is `not permitted`, and the commands and both clients then find the trade in the history.

**Two earlier fixes were in part.** Both were in the commands, and searched the history. The first stopped after 65,536 outcomes and 5 s, and then succeeded with a note, so its answer depended on the machine's speed. The second read all or had status 3, which was [bug 1588](bug-1588-void-needs-the-whole-history.md). Neither could stop a trade on its way, and the clients had neither.

**Cost.** See the decision. **Versions up to 4 keep the bug** for a trade on its way, and in the clients. So do the clients for what settled before an upgrade to version 5.

**Test.** `TestAVoidStopsWhatItsKeyHasSignedTogetherWithTheSender`, `TestAVoidOfAUsedRefStopsWhatItsKeyHasSignedTogetherWithTheSender`, `TestTheClientsVoidKnowsOfASettledTradeThatItsKeyHasSigned`, `TestNoJointRefOrVoidIsEverDenied`, `TestAgreesWithNaiveLedgerOnJointSignatures`, the script `joint-refs`, and the TypeScript client's `refs.test.ts`. The search has `TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine`, `TestVoidKnowsOfACosignedTradeBehindManyOutcomes`, `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned` and `TestVoidTakesATradeThatWasCosignedUnderAnOwnRefByThatRef`.
