# Bug 1563: after an untraced restart, `restart lost` said that an undone transfer stands

**How it showed.** An independent model-run test of the fix of [bug 1491](bug-1491-an-undone-receipt-below-the-list.md) made a fork that was deeper than the restart's list. Given the receiver's export, or an authorisation, `restart lost` said "0 lost". `verify` called that authorisation verified.

**The cause.** Only the check of a plain receipt knew that an untraced restart's common height is just where its list ends.

**The fix.** `restart lost` takes the chains to have parted at the origin, and so does the advice for a refused cursor. An authorisation, a statement or a receipt by history whose proof is below the list is unproven, in Go, TypeScript and the console.

**The cost.** After such a restart `restart lost` reads the member's whole history, which takes an archive. If none answers in 30 s, it judges the listed heights, and names each older record as possibly lost. Reading only from the oldest record would call a transfer lost that the kept chain settled at a lower height.

`TestARowBelowTheListOfAnUntracedRestartCanBeLost`, `TestWithoutAnArchiveOnlyWhatAnUntracedRestartListsIsJudged`, `TestSharedRestarts`.
