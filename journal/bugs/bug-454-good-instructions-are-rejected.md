# Bug 454: good instructions are rejected

An independent model-run test of the gateway found it. While the archives were down, an admitted member was 'not a member', and an `AFTE` of a settled trade got `INVL`. So did an `AFTE` that followed its trade's release.

**Cause.** 'Pruned' was taken for an answer. The link was judged before the release had acted.

**Fix.** The instruction waits for an archive, and for earlier messages about the trade that it follows.

**Cost.** Such instructions are later. Two cases remain: a trade that settles by itself while the `AFTE` is on its way, and a BIC at a gateway whose own admission is pruned too.

**Test.** `TestWhatNeedsAnArchiveWaitsForOne`, `TestAnInstructionMayComeAfterATradeThatHasJustBeenReleased`.
