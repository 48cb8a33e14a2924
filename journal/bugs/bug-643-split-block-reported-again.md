# Bug 643: a gateway that stopped within a block reports it again after `migrate`

**Found by** our own notes. `migrate` only warned of it.

**How it showed.** The block's confirmations came twice, with no number to tell them by, and its postings were kept twice.

**Cause.** Format 1's cursor is a place in the block's tree, which a migration doesn't keep. So the cursor went back to the block's start.

**Fix.** The old state shows what it has reported. All is passed over until the block's saved postings have been met. After that, so is an outcome up to the step that its entry has, or of a trade in the old index of endings. A first fix missed those two, as an independent model-run test with release 0.1 showed.

**Cost.** Where the old state can't tell, a status comes twice: for a trade that was held, released or asked to be cancelled in that block, after the last confirmation that was written.

**Test.** `TestABlockThatFormat1HadBegunToReportIsReportedOnce` stops at each of eleven outcomes. It makes the old state with today's code.
