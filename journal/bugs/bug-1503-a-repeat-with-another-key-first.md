# Bug 1503: a repeat with its keys in another order lifted a later suspension

**Found by** a model-run review of the known issues. An earlier review had seen it, and left it. An independent model-run test of the fix found the case of a cosigner.

**How it showed.** `reinstate --ref R-1` was run again with its two keys swapped, after a later suspension. The member could move bonds again. Amendments came back in the same way.

**Cause.** The first key was the sender, and refs are each member's own. So the repeat was a new instruction under an unused ref.

**Fix.** From protocol version 5 the ledger keeps a hash of each operation's ref and terms, without its sender, and a second is `repeated request`. That holds whoever signs, online or not, and with whichever release.

Operators who sign together also each use the ref: as a cosigner's ref for an operation, and by a reservation for an amendment. The command looks for the ref under each key, and so gives a repeat the first receipt.

**What was tried before.** An operator that cosigns a draft uses a ref of its own choice. So its history was searched, for up to 3 s, and the operation went ahead if that gave up. To fail instead was built, and taken out again: with no archive the operators could suspend nobody. That search is now only for networks that began before version 5. To sort the keys would not do: a repeat by other operators would still be new.

**Cost.** 16 bytes of state for each operation, for ever. A repeat by operators none of whom has used the ref is refused, and doesn't get the first receipt. Operators who sign on one machine can't each number their refs from `G-1`, unless they give `--cosigner-ref`. **Versions up to 4 keep** the case of a cosigner whose block is out of reach, and so does an operation that was first done in one of them.

**Test.** `TestAnOperationIsDoneOnceWhoeverSendsOrCosignsIt`, `TestAnOperatorDoesNotSignAgainWhatItHasCosignedInABlockThatIsPruned`, `TestAnOperationsRefDoesNotDependOnWhoSignsFirst`, `TestAnAmendmentsRefDoesNotDependOnWhoSignsFirst`, and for version 4 `TestAnOperatorDoesNotSignAgainWhatItHasCosigned`.
