# Bug 733: a relay gave no receipt for a repeat, though it had the block

**Found by** new seeds of the simulator.

**How it showed.** With changes of the table and a ledger that remembers few refs, an archive answered a repeated request for 90 s with "has been used, perhaps by this very instruction". That is true, but in the end it had the block.

**Cause.** It had skipped to a checkpoint, and was repairing four blocks a second: [bug 1520](bug-1520-repair-has-no-bound-in-time.md). Its index took no repaired block below a gap, since that might yet prove false, and went back only after a whole pass.

**Fix.** The index takes such a block if its proof stands alone, which is all that catching up asks of a block before it executes it. It still notes a hole there, so it denies nothing, and is made again once the gap has closed. During a pass it goes back whenever a quarter of what it must read is new.

**Cost.** During a repair the index reads up to four blocks for each that has come. That cost later refs their places, so [bug 1980](bug-1980-later-refs-lost-their-place-in-a-repair.md) bounds it in refs too. A block that retired keys could have sealed still waits for the gap above it to close, as bug 161 requires. So do members' histories, whose entries can't be taken back.

**Tests.** `TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing`, `TestAnArchiveFindsTheRefsOfWhatItHasRepairedBeforeThePassEnds`, `TestABlockBelowAGapAnswersNoRetryIfRetiredKeysCouldHaveSealedIt`. The seed of `TestAForgetfulRelayFindsEveryReceiptWhoseBlockItHas` had gone another way before the fix.
