# Bug 719: an observer that is cut off together with a relay gives old positions

**Found by** an independent model-run test of the fix of bug 698.

**How it showed.** 45 s after a transfer was confirmed, `positions` had the old holding and `export` no row, with status 0.

**Cause.** Any relay's word counts as a sign of a true stall, even that of one which is cut off too.

**Tried.** Only [the fix of bug 698](bug-698-a-cut-off-observer-spoke-of-the-present.md). What is left to try is to count that word only if the relay reports over a third of stake as present.

**Test.** `TestAnObserverThatIsCutOffTogetherWithOneRelaySaysNothingOfThePresent` is expected to fail.
