# Bug 1825: `void` said that nothing had moved without knowing

**Found by** an independent model-run test of the fix of bug 1460.

**How it showed.** An operator had signed a suspension jointly, at a desk of release 0.3. Its void had status 0, and said "none has moved anything". So did `void --own-refs`, which had read no history.

**Cause.** A joint signer of an operation is no party, so its history lacks the outcome, and finding nothing was taken for proof.

**Fix.** If the ledger says that something may have entered, and the history has nothing under the ref, the void of a member that is or was an operator is undecided. With `--own-refs` the command says that it has not searched.

**Cost.** Such a member needs `--own-refs` for a ref that is too old for the ledger to tell.

**Test.** `TestAVoidPassesNoOperationThatWasSignedJointly`

**Open.** The ledger notes refs, not instructions. An operation is still missed if the same member has also cosigned a trade under that very ref, and that has moved nothing, or if the operation is from before protocol version 5. `TestARefusedTradeHidesNoOperationOfTheSameRef` shows the first, and the second was only read. To have every such void of an operator undecided would mend them, but would fail its ordinary voids, and all of them on an upgraded network. The cure is to give a joint signer the operation's outcome, which changes histories' hashes. That was not tried.
