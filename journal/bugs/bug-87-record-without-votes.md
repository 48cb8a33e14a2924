# Bug 87: the signing record of a validator that didn't vote grew without end

**Found by.** The review of consensus.

**How it showed.** A validator with no stake yet gained 2 MB an hour on a table of five, on disk and in memory.

**Cause.** Records were forgotten only below the newest saved tip, and a tip is saved only with a vote. A final block is saved at every height.

**Fix.** That condition is gone. The newest final block was a bound already, and after a restart its proof gives the core a higher tip.

**Test.** `TestTheRecordOfAValidatorThatDoesNotVoteStaysSmall`
