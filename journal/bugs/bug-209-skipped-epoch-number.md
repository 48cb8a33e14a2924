# Bug 209: bug 192 came back whenever an epoch number was skipped

**Found by.** A tester of the fix for [bug 192](bug-192-judged-by-the-epoch-that-it-made.md), on real processes.

**How it showed.** An upgrade was retracted, and then a `set-operators` raised the threshold. Run again, it said that more operators must sign. An upgrade in its place got a receipt that described a change which it had not made.

**Cause.** The commands took the epoch that was amended to have the number before the change's. But a change that is withdrawn uses up a number. They found no such epoch, and used the latest.

**Fix.** They take the number of the handover before.

**Cost.** None.

**Rerun.** Each command got its first receipt, and the upgrade was described truly.

**Test.** `TestTheEpochThatWasAmendedIsFoundThoughANumberWasSkipped`
