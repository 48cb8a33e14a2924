# Bug 183: a repeated amendment did nothing and succeeded, though a later one had undone it

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it, on real processes.

**How it showed.** An operator set a stake to 90, then to 110, and then to 90 through an observer that had been cut off in between. That printed the first receipt and succeeded, and the stake stayed at 110. So did `add-validator`, with no fault, for a validator that had since been retired.

**Cause.** The check whether an amendment still stands believed a node that was behind, since an old receipt sets no floor. And it compared later stakes only with stakes that were given by number.

**Fix.** The check waits for a block of the present, and fails if none comes. A newcomer's stake counts like any other, and so does a conviction.

**Cost.** An operators' amendment returns a block later. If the chain then stalls, or the machine's clock is fast, the command prints the receipt and fails. Without credible nodes it still only warns.

**Rerun.** Both repeats printed the first receipt and failed: `set-stake` because its observer was behind, and `add-validator` because the validator had been retired.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref. A repeat under that ref gets its first receipt, and says that it was accepted before. It doesn't say whether a later one has undone it.

**Test.** `TestARefStandsForOneAmendment`, `TestAnAmendmentIsNotCalledRetractedOnTheWordOfANodeThatIsBehind`.
