# Bug 1598: the advice for a repeated `cancel` was refused

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it showed.** With only pruned relays, a repeated `cancel` had status 3, and advised one's own number as `--target-sender`. That was refused, as it was for `release`.

**Cause.** The command passed the number on to the instruction, which forbids it.

**Fix.** `cancel` and `release` leave their sender's own number out, and the history is then not searched. Without the flag the status is still 3: that is bug 1588.

**Test.** `TestARepeatedCancelOfAnOwnTargetNeedsNoArchive`
