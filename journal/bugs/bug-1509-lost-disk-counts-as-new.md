# Bug 1509: a lost disk approves any build, and can let a validator sign twice

**Open.**

**Found by** a model-run review of the known issues, by reading. The tests reproduce both.

**How it shows.** Until builds are listed, a node that has lost its `first-build` runs any build as approved. And after the loss of a home, `init` takes a copy of the key that lacks its mark, and the validator signs old heights again. `--never-voted` skips the same mark.

**Cause.** A missing file is taken to mean that the node is new.

**No fix was tried,** for lack of time. On a chain that has run, a node with no note should wait for the list, and a new signing record should begin with a nonce.

**Test.** `TestALostNoteOfTheFirstBuildApprovesNoOther` and `TestAKeyThatIsCopiedWithoutItsMarkSignsNoHeightTwice` are expected to fail.
