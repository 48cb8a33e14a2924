# Bug 162: an observer that was behind a handover took a fork for a lie

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** An observer knew a handover of its chain, and had yet to catch up to it. Then it reached only the relays of another final chain.
It rested each as a liar, and neither halted nor told anyone, even if its own last block conflicted with theirs.

**Cause.** The fix for [bug 142](bug-142-a-fork-taken-for-a-lie.md) looked for a fork only in a block that failed its proof. These blocks were within their table's term, and failed only the later check of their ancestry.
That fix also listed a relay's handovers from the first, and had 5 s for it. A page has 256 at most, so with some thousands of epochs it might never come to a rival.

**Fix.** A block that fails the check of ancestry is searched for a fork too, and so is the relay's block at the height of the latest handover. Both are also compared with that handover's seal, since two chains may make the same change.
The search for a rival starts with the latest handover, and goes twice as far back each time.

If the other chain ends below the handover, with the same tables, and the observer has no block since they parted, then it holds no proof. It follows neither chain.

**Cost.** A relay that fails the check of ancestry is asked for one more block and for handovers, for up to 5 s each.

**Test.** `TestAnObserverThatIsBehindAHandoverProvesAForkWithAnotherChain`, `TestAnObserverFindsARivalHandoverWithoutListingAllThatCameBefore`.
