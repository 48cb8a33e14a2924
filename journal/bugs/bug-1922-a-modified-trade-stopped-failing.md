# Bug 1922: a trade that was modified after its cut-off was listed as awaiting its date

**Found by** an independent model-run test of the desks, once, in a random run.

**How it showed.** `trades` gave `awaiting date`, where the statement of the same height gave `failing for lack of securities`.

**Cause.** A `MODIFY` tries the trade afresh, which forgot the step that the cut-off had given it, and wrote no outcome.

**Fix.** It keeps that step, by the rule `AModifiedTradeStillFails` of version 5, since the step is in the day's books.

**Test.** `TestATradeThatIsModifiedAfterItsCutOffIsStillListedAsFailing`, which also shows what version 4 keeps.
