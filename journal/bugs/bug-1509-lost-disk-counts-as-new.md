# Bug 1509: a lost disk approves any build, and can let a validator sign twice

**Open.** A lost data directory approves no other build now. A lost machine still does, and the signing record is as it was.

**Found by** a model-run review of the known issues, by reading. The tests reproduce both.

**How it shows.** Until builds are listed, a node that has lost its `first-build` runs any build as approved. And after the loss of a home, `init` takes a copy of the key that lacks its mark, and the validator signs old heights again. `--never-voted` skips the same mark.

**Cause.** A missing file is taken to mean that the node is new.

**Fix.** A copy of the note lies beside the data directory, under the chain's id, and either replaces the other.

**What is left.** We weighed having a node with no note ask its peers which first builds they have. Then relays that lose their disks together would bar each other, and the stall would outlast `override-record`, so that was not built. For the signing record, a network that has lost every disk looks just like one that is being founded, and a founder must sign height 1 unasked. Nothing was built for that.

**Test.** `TestALostNoteOfTheFirstBuildApprovesNoOther`. `TestALostMachineApprovesNoOtherBuild` and `TestAKeyThatIsCopiedWithoutItsMarkSignsNoHeightTwice` are expected to fail.
