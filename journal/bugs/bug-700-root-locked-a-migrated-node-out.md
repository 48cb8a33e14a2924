# Bug 700: `migrate` as root left directories that the node couldn't open

**How it showed.** An independent model-run test of the operator's tools found it. After the documented way back, the old build could not lock its directory. Nor could an archive that had been given a lost `ledger/` again.

**The cause.** Only the new contents were given to the directory's owner, and not the directories that the migration made.

**The fix.** `before-migration` goes to that owner too, and a directory that was missing to the home's.

**The cost.** None.

`TestRootLeavesNothingOfItsOwnInAHomesDirectories`, which needs root.
