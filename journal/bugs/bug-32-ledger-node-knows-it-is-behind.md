# Bug 32: a ledger node that knew it was behind went on answering

**Found by.** The outside check of the promises.

**How it showed.** In a stall, relays that knew height 25 to be final gave positions as of 22 for over a minute, and called final transfers `unknown`.

**Cause.** A ledger could be six heights behind its validator for any length of time, and still count as current.

**Fix.** The API compares the ledger with the height that the validator knows to be final, at every call that gives an answer without a proof. It waits up to 2 s for the ledger to get there, and otherwise answers `unavailable`. Submissions, their receipts and the proofs of old blocks are served as before.

**Cost.** A query that comes while a block is being written waits for it. A ledger node that runs over 2 s behind its validator answers no private query.

**Test.** `TestALedgerNodeThatLacksAFinalBlockGivesNoPositions`, `TestANodeThatIsNotCurrentSaysNothingUnproved`, `TestAnAnswerIsNoOlderThanWhatTheNodeKnewToBeFinal`
