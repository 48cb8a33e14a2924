# A supervisor, the holders of an asset, and a default

**The problem.** In the custodian study nobody could reconcile an issue. An issuer had a proven total, each member had its own proven positions, and no one could put them side by side.

**A supervisor is a member with a role,** so keys, users, recovery and tokens are the ones that exist. It "never trades" because it can have no account, which takes one test in `OPEN`, and none on any trade's path.

**Reads name the member in a header.** A field in each request would have touched seven messages and both clients. The server refuses the header unless a call opts in, so a new call gives nothing away by default. The notice goes by the node's clock: we first used the final block's time, but a quiet network's blocks have none, so the notice never ran.

**The proof of holders uses no new commitment.** We considered a Merkle tree by asset, which every transfer would have paid for. But a statement proves a member's positions, its feed proves what moved since, and a `TOTAL` proves the sum. No position is negative, so a list that reaches the total is complete. Statements are of different heights, so each is carried forwards or backwards to the `TOTAL`. Ending at the block's end would have been simpler, and wrong: an `ISSUE` later in that block could hide a holder. The price is a file that shows the holding members' other positions too.

**An issuer gets sums by member, unproven,** since any proof would show it more. Operators could have read every bond by assigning it to one of themselves, so an `ASSIGN` starts the same notice.

## A default

**A close-out is a revocation with another ending.** Revoking a key already stops any number of trades at once, and hands out their outcomes as blocks have time. We first meant it to act at once, as a revocation does. But with a backlog that would end trades which were due and covered before the suspension. Refusing it until the clock had caught up would have made the operators sign again. So it goes on the clock's agenda, and only a reinstatement is refused meanwhile.

**Accounts move by the successor's own transfers.** One instruction that renamed the accounts would have been unbounded work in a block, and histories, statements and open pledges all go by the member. With a mandate and a `TAKE_OVER` for each position, every movement has its receipt, the backlog's rules apply unchanged, and the successor's agreement is its signature. The successor gains no read: the supervisor writes its file.

**A freeze is checked where assets move,** behind one flag that stays false until a network's first freeze. A `TAKE_OVER` heeds it, or a wide pattern would undo a court's order on one client. The end of a lock doesn't, since its payment may have been made.

**Figures.** With a million holders among 20 members, on four validators and ten shared cores, `holders` took 5 to 7 s and `verify` 7 s, for a file of 112 MB. In two runs of 100 transfers, the longest wait was 2.2 s, both with and without it.
