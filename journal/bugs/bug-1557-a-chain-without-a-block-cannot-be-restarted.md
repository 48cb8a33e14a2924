# Bug 1557: a migrated chain that stalls before its first block can't be restarted

**Open.** No fix was tried.

**How it showed.** An independent model-run test of the operators' tools migrated homes whose signing records were copies. The new chain stalled at its first height, and the draft said "no report has a ledger to go on from". A new network is no different.

**The cause.** A base must be a ratified block, with a certificate and a height above 0. The origin has no certificate, and needs none.

**What it would take.** The draft, the signers' check and both verifiers would have to take the origin as a base. Until then, move no validator between a migration and the new chain's first block.

`TestAChainThatStallsBeforeItsFirstBlockCanBeRestarted` is expected to fail.
