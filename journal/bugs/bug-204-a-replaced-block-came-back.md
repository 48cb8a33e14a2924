# Bug 204: a false block came back when the true copy was damaged

**Found by.** A review of the fix for [bug 161](bug-161-another-chains-blocks-in-a-gap.md).

**How it showed.** A bundle held a forged block and the true one that had replaced it. Once a bit of the true one had flipped, reads gave the forged one, until a scrub came by.

**Cause.** A read took the newest sound copy of a height, whichever block that was.

**Fix.** An older copy counts only if the next block names it. If the index has lost the true copy's place as well, it is still the scrub that finds the false one out.

**Cost.** An older true copy is a gap for as long as the next block can't be read.

**Test.** `TestAnOlderCopyOfADamagedBlockIsReadOnlyIfItsChildNamesIt`
