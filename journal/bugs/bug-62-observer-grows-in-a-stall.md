# Bug 62: in a stall, one relay grew an observer's memory without end

**Found by.** The review of the clients and the API.

**How it showed.** A relay that sent batches which were in no block added 7 MB a second to an observer's heap.

**Cause.** The observer remembered its check of every batch until a block became final. The bound on batches was for one stream, and the liar was soon dialled again.

**Fix.** Batches are checked ahead of their block only up to 32 MiB in all, counting 1 KiB more for each. The others are checked when a final block names them.

**Cost.** After such a flood, the next block's signatures are checked only once it is final.

**Test.** `TestAnObserversMemoryDoesNotGrowThroughAStall`
