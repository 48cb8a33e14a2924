# Bug 523: the judges excuse too much

**Found by** an independent model-run review of the tests and documents.

**How it showed.** The outside checker excused any panic in the 40 s after `rot`. The audit excused every ending once one order had met a cut-off, and a whole bond if one of its trades had entered late. `make test` lets 21 of the checker's checks go unexercised.

**Cause.** Each excuse was made as wide as was easy.

**Fix, in part.** No fault excuses a panic, and `rot` excuses nothing. The case `rot` flipped 307 bits, and no node ended. The audit excuses only an order that met a cut-off or came late, and those that are joined to it by positions which hold less than all orders take. For a late one, those must also be in its bond.

**Tests.** `scripts/promises/test_progress.py` and `TestAnUpsetExcusesOnlyTheEndingsThatDependOnIt`.

**Open.** The 21 checks need cases of two to five minutes each, on the real clock. We have not tried to make those small enough. `TestTheQuickCaseExercisesEveryCheck` is expected to fail.

By reading, `scripts/promises/market.py` has the opposite fault: it may reject a trade that is rightly `failing` at a time that is no cut-off.

The audit rejects the step `awaiting its turn` if the clock ended the row in that same block, or had never had any work. The outside checker asks neither. The simulator's budget of signatures keeps its allowance for a catch-up after that has ended.
