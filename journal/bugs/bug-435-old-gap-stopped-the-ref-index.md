# Bug 435: one old gap stopped an archive from indexing any later ref

**How it showed.** An independent model-run test of storage found it. An archive that lacked its first blocks could not prove who had signed a later transfer, once that had left its memory.

**The cause.** The index is in the chain's order, and waited for ever at the first missing block.

**The fix.** Once a repair has failed, or no relay claims the oldest missing block, the index passes over what is missing, and notes on disk where. It shows no ref to be unused beyond that. When some of those blocks come, it goes back. A first fix waited for the end of the pass of repairs, which took longer than the refs stayed in memory.

**The cost.** Going back indexes every later block again.

`TestABlockThatNobodyHasKeepsNoLaterRefOutOfTheIndex`.

**Open.** The case showed again in one run of three, on a busy machine. The archive named blocks 144 to 352 as missing, where the others named their first hundred, and its index was empty. That has not been traced, and no test shows it.
