# A supervisor, and the holders of an asset

**The problem.** In the custodian study nobody could reconcile an issue. An issuer had a proven total, each member had its own proven positions, and no one could put them side by side.

**A supervisor is a member with a role,** so keys, users, recovery and tokens are the ones that exist. It "never trades" because it can have no account, which takes one test in `OPEN`, and none on any trade's path.

**Reads name the member in a header.** A field in each request would have touched seven messages and both clients. The server refuses the header unless a call opts in, so a new call gives nothing away by default. The notice goes by the node's clock: we first used the final block's time, but a quiet network's blocks have none, so the notice never ran.

**The proof of holders uses no new commitment.** We considered a Merkle tree by asset, which every transfer would have paid for. But a statement proves a member's positions, its feed proves what moved since, and a `TOTAL` proves the sum. No position is negative, so a list that reaches the total is complete. Statements are of different heights, so each is carried forwards or backwards to the `TOTAL`. Ending at the block's end would have been simpler, and wrong: an `ISSUE` later in that block could hide a holder. The price is a file that shows the holding members' other positions too.

**An issuer gets sums by member, unproven,** since any proof would show it more. Operators could have read every bond by assigning it to one of themselves, so an `ASSIGN` starts the same notice.
