# Bug 735: a repeated command undid a later decision

**How it showed.** A repeated `release` lifted a later hold, and the trade settled. A repeated `user add` undid a demotion. A repeated amendment came back after its retraction.

**Cause.** Each run made up a new ref, or named the newest amendment.

**Fix and cost.** [Whatever loosens needs a ref](../loosening.md).

**Test.** `TestAScriptThatIsRunAgainElsewhereMovesAndLoosensNothing` runs every sending command twice, and fails for a new command that it lacks. `TestARefStandsForOneAmendment`.
