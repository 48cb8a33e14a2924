# Bug 1851: a release that waited for a node was signed late

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A desk's line was down for 20 s, in which a sale's cover lapsed. Releases that had been given to `serve`, `release` and `submit` before that lifted the failed link's hold, and the sales settled alone.

**Cause.** [Bug 1590](bug-1590-the-gateway-signs-an-earlier-release-after-a-link-has-failed.md) had been mended for the gateway alone. The others signed once they had a node. And the Go client gave a whole envelope the time of its last row, however long a backlog had kept the first.

**Fix.** `release` signs before it waits. A large or delayed file or request that has a release is signed as of when it was given, all of it, so that its rows still share envelopes and keep their order. With `--in-order` a release is as old as the file, or as the file's own last hold of its trade. To count any line that might have held it, such as an `OPEN` or a `CANCEL`, let a later hold be lifted. Both clients end an envelope a second after its first release.

The first fix left out the TypeScript client, and took each line of an ordered file for a new decision. An independent model-run test lifted a later hold in both ways. It also caused [bug 1855](bug-1855-serve-reordered-a-hold-and-a-release.md).

**Cost.** A release can still be dated up to a second late, which is within the clocks' tolerance. One that follows its file's own cancellation of a linked trade, or revocation, is cancelled. In a stall such a file waits at the desk for the first block, as a draft does.

**Test.** `TestAFileWithAReleaseIsSignedAsOfWhenItWasGiven`, `TestInOrderAReleaseIsOnlyAsLateAsALineThatMayHaveHeldItsTrade`, `instruction.test.ts` and `TestAReleaseInABacklogIsNotSignedWithALaterRowsTime`. The case passes.
