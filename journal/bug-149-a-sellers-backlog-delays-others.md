# Bug 149: a seller's backlog delays its buyer's trades with others

**Known issue.** If a seller has more due trades with priority than its turns in a cycle take (24,576 alone, or 137 if 180 members are all busy), a DVP with priority among those left delays its buyer's lesser trades from the same cash position, and the due trades that need what those bring. They are tried once the DVP has been. The buyer ends the delay by holding the DVP.

**Found by.** A tester of the core, on real processes. The fix for bug 117 caused it, and is kept since a late trade is better than cash that goes to the wrong one.

**How it showed.** A buyer with USD 1,000,000 had a DVP for USD 1 behind 25,000 trades of its seller's. Its payment of 100 to a third member settled a cycle late. A member's backlog should delay only its own trades.

**Cause.** No lesser trade may debit a position before a due trade with priority that a cycle has left behind, however much the position holds.

**Fix.** None yet. A lesser trade could go ahead if it leaves enough for all that were left behind, which takes a sum for each position and priority, and a claim of that size in netting. Where the cash is not enough for both, the DVP would have to be tried out of turn, ahead of its seller's earlier trades. Neither has been built.

**Cost.** None.

**Test.** `TestASellersBacklogDelaysNoTradeBetweenOthers`, which is expected to fail.
