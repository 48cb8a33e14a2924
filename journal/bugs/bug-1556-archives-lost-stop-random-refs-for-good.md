# Bug 1556: after a restart for the loss of the archives, a member with random refs could never send again

**Open** for a desk that has no cache of its refs, or none that the kept chain continues.

**How it showed.** An independent model-run test of the operators' tools lost every archive, and restarted. Each new UUID then ended undecided, even on the machine that had cached all of the member's refs.

**The cause.** A ref that the ledger may have forgotten needs the member's used refs from the first height. A restart began an empty cache.

**The fix.** The client copies its cache from before the restart, up to the restart's base. The copy counts only once a page of the kept chain continues it, and is discarded otherwise. It costs a second file.

The first fix moved the whole file. An independent model-run test of it restarted from a backup, after which the member had sent two transfers. No page continued the cache's end, so the only copy of 40,000 refs was deleted.

**What remains.** Without a cache that reaches the relays' oldest block, the member must use refs above all its earlier ones. The copy is cut between stretches, so it may end before that block. It is of no use either if it has entries of a rival chain below the base, or was made before the client knew the base. The earlier file stays all the same. Nothing declares the old history lost, as `migrate --refs-since` does, and new archives stay `repairing`. That needs a new term in a restart.

**Tried, and undone.** After a restart, we had the client count a ref as unused if the nodes in reach had pruned its history. The new ref then settled, and the open test passed. But a transfer from before the restart, sent again under its own ref, settled a second time. Without the history, the two cases look the same to the desk and to every node. So no change to a client can mend this, and a declaration would only move that risk to the operators.

`TestADeskKeepsItsCacheOfRefsThroughARestart`, `TestACacheIsCutBackToARestartsBaseAndTheEarlierFileStays`. `TestADeskWithoutACacheCanUseALowRefAfterTheArchivesAreLost` is expected to fail.
