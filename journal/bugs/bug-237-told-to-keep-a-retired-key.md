# Bug 237: a home from a backup had `rotate-keys` name a retired key as the one to keep

**Found by.** A tester of the fix for [bug 225](bug-225-an-old-rotation-finished-again.md), which added the advice, on real processes.

**How it showed.** A home was backed up while a rotation waited, and restored after a second rotation. `rotate-keys` finished the first again, said "In force", and named its key file. The guide's next step destroyed the key that was in force.

**Cause.** The command asked whether the replaced key was still in the keyring, but not whether the rotation's own keys had been replaced since.

**Fix.** A rotation is also over once the chain has accepted a later one of the same validator, to other keys.

**Cost.** None.

**Rerun.** The command made new keys, and the validator voted with only the file that it named.

**Today.** `rotate-keys` keeps no file of its last try. It goes by the network's state and the keyring.

**Test.** `TestARotationThatIsRunAgainMakesNoKeysWhileTheFirstIsUnderWay`.
