# Bug 103: a receipt could rest on a block that was then replaced

**Found by.** A developer, with the story `replaced`.

**How it showed.** In the story `replaced`, block 4.0 was final, with a proof that ended at the attested block 5.1, and then 5.0 replaced that. If two builds had given 5.0 and 5.1 different results, the receipts of block 4.0 would have been undone.
A lying relay could also make such a proof from honest certificates, with an attested [retry](bug-7-two-builds-and-a-cut.md) or grandchild, and every verifier accepted it.

**Cause.** A proof takes a block's results from its child, and any attested descendant would do. That assumed that all children of a block record the same results. They don't once ledger nodes with the ledger share have vouched for a wrong one, as in a bad upgrade. With less, no receipt was at risk.

**Fix.** An attestation counts only if it is of the child itself, in the lowest iteration that the child can have. Nothing replaces such a block. Any other proof needs a seal of the child or of a later block. Nodes and both verifiers keep to this.
The first fix missed the checker in `scripts/promises`, which still took a proof of the old form, and the model, which had no claim about the child. `spec/checks/safety.smt2` now proves that such a child stays. So a node that has just started now reports that child as attested, where it used to leave it out.

**Cost.** If the next block of transfers misses iteration 0, a closing block becomes final together with that block: usually one round of votes later, but 6.4 s later in the story `split-parents`. That delays the receipts of trades that waited and of payouts, and not those of transfers that are tried at once.
The encoding is the same, but a proof of the old form no longer verifies.

**Test.** `TestNoProofTakesItsResultsFromAChildThatCanStillBeReplaced`, `TestSharedCases`, whose receipts the TypeScript verifier checks too, and the story `replaced`
