# Bug 14: proofs, receipts, drafts and keys were not synced, and `devnet --data` overwrote keys

**Found by.** The review of the desks' and operators' commands.

**How it showed.** By tracing the commands: `positions --proof` made no sync, though such a proof can't be had again. A draft was rewritten in place, and `keygen` did not sync the key's directory.
`devnet --data DIR` replaced a `genesis.json` and a `members/1.key` that it had not made.

**Cause.** Each command wrote its own files, in its own way. And a devnet took any directory without its last file for a founding of its own that had been interrupted.

**Fix.** Package `durable` writes them all: under another name, synced, moved into place, and the directory synced. That covers the genesis, the opening state, permits, handovers and a home's configuration too.
A devnet marks a directory as its own before it writes anything, and refuses one without the mark that has any of the names that it uses.

The first fix gave a replaced file to whoever ran the command, with the umask taken off its mode, so root could leave one that its user could not read. It now keeps its owner, its group and its mode. The second fix still lost the group of a file that was the caller's own.

**Cost.** Two syncs for each file. A devnet's directory from an earlier commit is refused.

**Test.** `TestContentsReachTheDiskBeforeTheirNameAndBothBeforeTheCallReturns` has the order of the syncs, and `TestTheOperatorsProgramWritesWholeFilesOnlyDurably` keeps the commands from going round it. Neither cuts real power.
`TestFoundingOverwritesNothingThatItDidNotMake` is for the devnet.
`TestAFileThatIsReplacedKeepsItsOwnerAndItsMode` and `TestAFileOfTheCallersOwnKeepsItsGroup` are for the owner.
