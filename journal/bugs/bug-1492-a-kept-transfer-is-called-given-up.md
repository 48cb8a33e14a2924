# Bug 1492: `verify` called a transfer that stands given up, and `export --stale` a true cursor

**How it showed.** Independent model-run tests of recovery and of desks found one each. A receipt by history of height 7 was "given up" for the block of height 89 that proved it. An export at a relay that was cut off told the desk to drop rows.

**The cause.** Both had two answers where there are three. A lost witness, and a feed that ends early, only mean that one can't tell.

**The fix.** Such a receipt is unproven, in Go, TypeScript and the console, and so is a statement of a period that had ended by the base. An export calls a cursor given up for being beyond the feed only at a fresh head, and otherwise fails as stale. It costs nothing.

`TestSharedRestarts`, `TestAStaleExportDoesNotCallACursorGivenUpThatItsNodeHasYetToReach`. `TestAfterARealForkEachDeskStopsListsWhatItLostAndSettlesItOnce` now expects "unproven" for a receipt by history of a transfer that *is* lost. Such a receipt names no block of its own, and between the common height and the base it may as well be of the kept chain's lost end as of a rival. So that test also has `restart lost` list the transfer by that file alone.
