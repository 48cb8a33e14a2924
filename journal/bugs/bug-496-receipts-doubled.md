# Bug 496: `submit --receipts` doubled every receipt

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** After `set-stake`, a file of 20 lines that was sent again had 40 receipts.

**Cause.** A receipt was named by its inclusion, which differs once it is proven by history.

**Fix.** It is named by its height and its leaf.

**Cost.** The file keeps the first proof, by the table of that time.

**Test.** `TestReceiptsAreNotDoubledAfterAChangeOfTheTable`.
