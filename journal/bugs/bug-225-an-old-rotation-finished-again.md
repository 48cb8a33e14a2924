# Bug 225: an interrupted rotation turned the next one into none

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it, on real processes.

**How it showed.** `rotate-keys` timed out. The operator saw in `tidewater governance` that the new keys were in force, and destroyed the old ones. The next `rotate-keys` made no keys, and said "In force". The guide's next step would have destroyed the only key.

**Cause.** Only the command itself ended a rotation, by removing `rotation.json`. A run that finished an earlier one didn't say which file had the keys.

**Fix.** A rotation is also over once it is in force and the key that it replaced has left the keyring. While that key is there, a second run can't be told from a request for a second rotation. The command then finishes the first as before, and names the file to keep.

**Cost.** Whoever destroys the old key and only then runs the command again gets a second rotation.

**Rerun.** The command made new keys, and they came into force.

**Today.** `rotate-keys` keeps no file of its last try. It goes by the network's state and the keyring.

**Test.** `TestARotationThatIsRunAgainMakesNoKeysWhileTheFirstIsUnderWay`.
