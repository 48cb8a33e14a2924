# Bug 195: the last try of `rotate-keys` could block the remedy for a stolen key

**Found by.** A review of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it.

**How it showed.** In a test of `convict`, which shares the code. Nodes had no room for an earlier run's try, as when a thief floods the validator's name. With a member's `--key` the command sent that try again until its timeout, and never one in the member's name. A damaged file of the last try stopped it too. A try that had expired did not.

**Cause.** The command went on only once the last try had an answer.

**Fix.** If `--key` is not the last try's sender, that try gets at most 5 s. The command then finishes it if it has been accepted, and otherwise begins anew. A file that can't be read costs a warning.

**Cost.** If the old try gets in after all, the new one fails, and leaves a file of keys that are never used. With a damaged file, a rotation that is in force already is followed by another.

**Today.** `rotate-keys` keeps no file of its last try. It goes by the network's state and the keyring.

**Test.** `TestARotationThatIsRunAgainMakesNoKeysWhileTheFirstIsUnderWay`.
