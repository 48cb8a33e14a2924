# Bug 242: a home from a backup had `rotate-keys` say that a replaced address was in force

**Found by.** A tester of the fix for [bug 237](bug-237-told-to-keep-a-retired-key.md), on real processes.

**How it showed.** A home was backed up while a move to one address waited, and restored after a move to another. The first move, run again, said "In force" and changed nothing.

**Cause.** Only other keys made a rotation count as replaced.

**Fix.** Other addresses do too.

**Cost.** None.

**Rerun.** The move was made anew, and came into force.

**Today.** `rotate-keys` keeps no file of its last try. It goes by the network's state and the keyring.

**Test.** `TestARepeatedRotationBringsNoOldAddressBack`, `TestTheSameAddressesAgainMakeNoRotation`.
