# Bug 1834: after a restart from a backup, `bucket check` called a sound bucket damaged

**How it showed.** An independent model-run test of the operators' tools restarted from before a change of stakes. The halted ledger nodes had meanwhile made the base final by a proof that ran on to the dropped table, and the archive had uploaded that.

**The cause.** Such a proof of the base can't be checked, since the child that has its results is given up. It failed as out of term, which the bucket's readers take for a false object.

**The fix.** A proof that fails for a header which a restart has given up says that it is of the lost chain. So runs, volumes and manifests are passed over or replaced, as given-up ones are. A receipt is still called unproven. It costs nothing.

`TestAProofThatRestsOnADroppedTableIsOfTheLostChain`.
