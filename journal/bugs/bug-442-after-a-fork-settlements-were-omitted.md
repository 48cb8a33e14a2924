# Bug 442: after a fork, `export --since` omitted settlements

**How it showed.** An independent model-run test of running and upgrading nodes found it. A gateway and an export that had followed the other chain skipped a settlement of the kept one. An archive was `healthy` on the other chain's bucket. A desk took every relay for a liar.

**The cause.** Each went on by a number or a height, which both chains have.

**The fix.** The gateway keeps the root of its member's history, and stops at a page that doesn't continue it. An archive is not whole until one of its own blocks has followed the volumes that it took over. A desk's error names its file of handovers.

A movement's id is only a number, and must not change. So nodes tell desks their `forks_resolved_to`, and `export` then refuses every id unless `--after-fork` names that height. A test of this fix got a stale id past an observer that was made after the fork, so observers pass on their relay's word. A new relay must be given the setting. An export that follows stops at a page that doesn't continue the last. A cursor with a hash would need no node's word, but would not protect those who give plain ids. Nor would a note in the desk's cache protect a second machine.

A gateway that stopped in the middle of a page at first had no root to compare. It now saves the root at the page's end, with that place, and asks for it again before it goes on: `TestAGatewayThatWasStoppedWithinAPageGoesOnOnlyWithTheSameHistory`.

**The cost.** One more page is read after such a stop. After a fork, each `export --since ID` needs the flag for good.

`TestAGatewayDoesNotGoOnWithTheHistoryOfAnotherFork`, `TestAnArchiveOnTheBucketOfAnotherForkIsNeverWhole`, `TestAnExportDoesNotGoOnFromAMovementOfAnotherFork`, `TestAnExportThatFollowsStopsIfItsNodeComesBackOnAnotherFork`, `TestANewObserverTellsItsDesksOfAForkThatRelaysHaveResolved`.
