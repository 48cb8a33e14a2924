# Bug 733: a relay gives no receipt for a repeat, though it has the block

**Found by** new seeds of the simulator.

**How it shows.** With changes of the table and a ledger that remembers few refs, an archive answered a repeated request for 90 s with "has been used, perhaps by this very instruction". That is true, but in the end it had the block.

**Cause.** Traced at `76608ced`, and `refs_kept` is not it. The archive had skipped from height 9 to a checkpoint at 304, and was still repairing: four blocks a second, with one pause of 15 s. It had had that block for only 1.4 s, and 12 heights were missing yet. Its index goes back over repaired blocks only after a pass, and the places in memory are read from the newest down, so both waited for those. The fault is that 295 small blocks took over 90 s. Why is not traced, and no fix was tried.

**Test.** `TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing` is expected to fail. It shows the answer, and not the slow repair. A missing block hides only those below it, which might yet prove false.

`TestAForgetfulRelayFindsEveryReceiptWhoseBlockItHas` fails at `76608ced`. Its seed has gone another way since, so it no longer shows the bug. It must still break no other promise.

**Seen again** at `e4417e40`, with `tidelab sim --seed 310001598 --short --changes --rivals --grey --forgetful --cosigner-refs`. That archive was ten times slower than usual, and again repaired four blocks a second, from the oldest up, while the chain grew by seven. By reading, a height takes up to three requests in a row, and a crowded machine repairs as few as one at a time. So round trips would bound it, and not bytes.
