# Bug 1484: lesser faults of the console

**Open.**

**Found by** an independent model-run test of the console.

**How it shows.** A new validator is shown as having missed every roll call from before it joined. Also reported: an observer shows roll calls as missed that were not, a validator that returns is said for some seconds not to be allowed to vote, and a change that waits for a relay doesn't say so.

**Cause.** For the first, `serveValidator` counts every recent block, whatever table it had.

**No fix was tried,** for lack of time. For the first, each block should remember who had stake.

**Test.** `TestANewcomerHasMissedNoRollCallFromBeforeItJoined` is expected to fail. It shows only the first.
