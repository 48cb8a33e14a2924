# Bug 1557: a migrated chain that stalls before its first block can't be restarted

**How it showed.** An independent model-run test of the operators' tools migrated homes whose signing records were copies. The new chain stalled at its first height, and the draft said "no report has a ledger to go on from". A new network is no different.

**The cause.** A base must be a ratified block, with a certificate and a height above 0. The origin has no certificate, and needs none.

**The fix.** If no file shows a closing block, the draft goes on from the origin, and says that it keeps no block. The signers' check and both verifiers take that base. A chain that has lost its ledgers still gets the advice to restore one. Release 0.3 refuses such a restart.

`TestAChainThatStallsBeforeItsFirstBlockCanBeRestarted`, `TestAChainThatLosesHalfItsStakeBeforeItsFirstBlockGoesOnAfterARestart`, and on real processes `TestANetworkIsRestartedAtItsOriginAndLaterFromBeforeAHandoverAndARestart`.
