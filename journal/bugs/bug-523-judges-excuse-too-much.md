# Bug 523: the judges excuse too much

**Found by** an independent model-run review of the tests and documents.

**How it showed.** The outside checker excused any panic in the 40 s after `rot`. The audit excused every ending once one order had met a cut-off, and a whole bond if one of its trades had entered late. `make test` lets 21 of the checker's checks go unexercised.

**Cause.** Each excuse was made as wide as was easy.

**Fix, in part.** No fault excuses a panic, and `rot` excuses nothing. The case `rot` flipped 307 bits, and no node ended. The audit excuses only an order that met a cut-off or came late, and those that are joined to it by positions which hold less than all orders take. For a late one, those must also be in its bond.

The audit rejects the step `awaiting its turn` if the clock ended the row in that same block, or had never had any work. The outside checker rejects it unless some outcome from that block on counts as of an earlier time.

`make promises` plays 14 cases that together exercise every check. Its bucket is now SeaweedFS, which the other tests use.

One run on starved cores showed the opposite fault. The replay went on beyond the height at which some members' feeds had been read, and called a netted set overdrawn. It now stops there.

**Tests.** `scripts/promises/test_progress.py` and `TestAnUpsetExcusesOnlyTheEndingsThatDependOnIt`.

**Open.** Those cases are not in `make test`. They run on the real clock, and most missed the 10 s beside other load. `TestTheQuickCaseExercisesEveryCheck` is expected to fail.

By reading, `scripts/promises/market.py` would reject a trade that is rightly `failing` for an obstacle. No case with cut-offs has one.
