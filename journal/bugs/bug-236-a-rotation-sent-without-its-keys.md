# Bug 236: a rotation was sent again though its new keys were gone

**Found by.** A tester of the fix for [bug 225](bug-225-an-old-rotation-finished-again.md), on real processes. It came with the fix for [bug 166](bug-166-amendment-run-again.md).

**How it showed.** `rotate-keys` timed out before any node had its instruction. The operator removed the unused key file, and ran the command again. That run put the first rotation on the chain, and said "In force". After its next restart the validator couldn't vote.

**Cause.** The command sent its last try again before it looked at the keyring, and said nothing if the new keys weren't there.

**Fix.** It reads the keyring first, and doesn't send a try whose new keys are missing. If that try hasn't been accepted, it begins another rotation. If it has, the command fails, and says to restore the file and not to stop the node.

**Cost.** None. A try that a node still holds can't be called back, so a new key file must be kept until a run has named another.

**Rerun.** The second run made new keys, and the validator voted after a restart.

**Today.** `rotate-keys` keeps no file of its last try. It goes by the network's state and the keyring.

**Test.** `TestARotationThatIsRunAgainMakesNoKeysWhileTheFirstIsUnderWay`.
