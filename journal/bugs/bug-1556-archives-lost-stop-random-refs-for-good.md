# Bug 1556: after a restart for the loss of the archives, a member with random refs could never send again

**Open** for a desk that has no cache of its refs.

**How it showed.** An independent model-run test of the operators' tools lost every archive, and restarted. Each new UUID then ended undecided, even on the machine that had cached all of the member's refs.

**The cause.** A ref that the ledger may have forgotten needs the member's used refs from the first height. A restart began an empty cache.

**The fix.** The client takes over its cache from before the restart. That counts only once a page of the kept chain continues it, and is discarded otherwise. It costs nothing.

**What remains.** Without a cache that reaches the relays' oldest block, the member must use refs above all its earlier ones. Nothing declares the old history lost, as `migrate --refs-since` does, and new archives stay `repairing`. That needs a new term in a restart, and was not tried.

`TestADeskKeepsItsCacheOfRefsThroughARestart`. `TestADeskWithoutACacheCanUseALowRefAfterTheArchivesAreLost` is expected to fail.
