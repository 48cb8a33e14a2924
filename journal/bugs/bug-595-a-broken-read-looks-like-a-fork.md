# Bug 595: a gateway takes a broken read for a fork

A model's reading of the fix of bug 442 found it. If a read of several pages broke off, or the gateway was stopped during one, it said that the history was another fork's, and reported nothing more.

**Cause.** A page's last block is kept back until the next page shows that it is whole. The saved root included that block, and the cursor didn't.

**Fix.** The root is saved with its own place in the history, and is checked there.

**Cost.** One more page is read.

**Test.** `TestAReadThatBreaksOffBetweenPagesIsNotTakenForAFork`.
