# Bug 44: `verify` accepted text that was not the proven text, values of the wrong type, and progress on kinds that have none

**Found by.** The review of the verifiers.

**How it showed.** A second verifier, written from the documents, refused files that ours took. A ref's U+FFFD could be replaced by `\ud800` or a raw 0xff. A genesis file could have `null`, or even `"null"`, for an optional number.
A plain `PAY` of 0.05 verified with `moved_amount 10000.00`, if a quorum had signed that.

**Cause.** JSON decoders replace bad text without a word. Our check of a file compared only the values that we would write ourselves, and so never saw an optional one that was zero. And the decoder of leaves did not look at the kind.

**Fix.** Both verifiers refuse all three. They also refuse the cases that the documents had left open: a statement's position that no ledger can have, a block dated after 9999, and evidence with two signers.

**Test.** `TestSharedCases`, `TestSharedEdits` and `TestSharedChanges`, whose files the TypeScript tests play too.
