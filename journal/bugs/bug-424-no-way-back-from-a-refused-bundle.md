# Bug 424: homes that were converted had no way back when another refused the bundle

**How it showed.** An independent model-run test of running and upgrading nodes found it. The refusal said to run the old build again, which a converted home would not.

**The cause.** The old files were kept, but nothing said how to use them.

**The fix.** The refusal names new steps in docs/compatibility.md.

**The cost.** They are done by hand.

`TestAConvertedHomeGoesBackAsTheManualSays`.
