# Bug 1503: a repeat with its keys in another order lifted a later suspension

**Open.** One case is left: the operator had only cosigned, and its history of that is out of reach.

**Found by** a model-run review of the known issues. An earlier review had seen it, and left it. An independent model-run test of the fix found the case of a cosigner.

**How it showed.** `reinstate --ref R-1` was run again with its two keys swapped, after a later suspension. The member could move bonds again. Amendments came back in the same way.

**Cause.** The first key was the sender, and refs are each member's own. So the repeat was a new instruction under an unused ref.

**Fix.** Operators who sign together each use the ref: as a cosigner's ref for an operation, and by a reservation for an amendment. So the ledger refuses a repeat that has any signer in common. The command looks for the ref under each key, and gives the first receipt. That also finds what release 0.3 sent, and works in protocol version 3. `cosign` refuses an operation that its key has already sent or signed under that ref. No rule of the ledger changes.

An operator that cosigns a draft uses a ref of its own choice, so nothing is found under the operation's. So its history is searched too, for up to 3 s, whenever it sends, drafts or cosigns an operation.

**What is left.** That search gives up at pruned blocks, or after some hundreds of thousands of outcomes, and the operation then goes ahead. To fail instead would have an urgent suspension wait for an archive. A cosigner can avoid it by giving the operation's ref as its own. A machine that is offline checks nothing.

To fail was built, and taken out again. The expected failure then passed, and so did the other tests of operators and of pruning. But an operation must be given a ref, so with no archive the operators could then reinstate or suspend nobody, and an offline machine still checked nothing. The cure is for the ledger to keep a hash of each settled operation's ref and terms, without its sender, and to refuse a second. That is a new table in checkpoints and a new outcome, and it has not been built.

To sort the keys would not do: a repeat by other operators, or of a command from release 0.3, would still be new.

**Cost.** A lookup and a search for each key, and for an amendment a block for each further key. Operators who sign on one machine can no longer each number their refs from `G-1`, unless they give `--cosigner-ref`.

**Test.** `TestAnOperationsRefDoesNotDependOnWhoSignsFirst`, `TestAnAmendmentsRefDoesNotDependOnWhoSignsFirst`, `TestAnOperatorDoesNotSignAgainWhatItHasCosigned`. `TestAnOperatorDoesNotSignAgainWhatItHasCosignedInABlockThatIsPruned` is expected to fail.
