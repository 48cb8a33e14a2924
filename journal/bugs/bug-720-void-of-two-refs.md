# Bug 720: `void` of two refs voided only the second

**Found by** an independent model-run test of the fix of bug 702.

**How it showed.** `void --ref T-1 --ref T-2` had status 0, and the draft T-1 then settled.

**Cause.** That fix left `--ref` out, which for `void` names what is to be stopped.

**Fix.** `void` refuses a second one.

**Cost.** None.

**Test.** `TestASecondLinkOrTargetIsNotTakenForTheOnlyOne`.
