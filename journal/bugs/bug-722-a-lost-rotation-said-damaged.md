# Bug 722: the loser of two rotations was told that the bucket is damaged

**How it showed.** An independent model-run test of the fix of bug 660 raced 120 pairs. At most one of each succeeded, but the other often got no way on, or each was sent to the other's home.

**The cause.** A write that didn't read back failed before the rotation's own checks, and those two gave different advice.

**The fix.** All three give one error, whose steps work in any order of the requests.

**The cost.** A store that garbles a write gets that advice too.

**Test.** `TestOfTwoRotationsAtOnceOnlyOneTakesEffectWhereverTheSlowerIsHeldOrCutShort`.
