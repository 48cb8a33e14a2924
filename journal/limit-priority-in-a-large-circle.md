# Limit: no quick search finds every set that would cover a trade with priority

**Known issue.** If a member's cash or bonds come only through a gridlock of more than about 15 trades, which needs some of that member's own trades but not all, netting may keep those that leave too little for its trade of `high` or `top` priority. Hold the normal trades that can wait.

Take any numbers `a1` to `an` and a target `s`. Whether some of the numbers add up to `s` is the subset-sum problem, which is NP-complete. Scale them so that each is above `c`.

A and B each hold `c`. A owes B the payments `a1` to `an`, at normal priority, and B owes A `s + c`. A also owes C `2c`, at top priority. Nothing can settle alone.

Say that A's payments in a set add up to `x`. The urgent payment needs B's, since A has only `c`. B can pay if `c + x ≥ s + c`. A is then left with `2c + s − x`, which covers the urgent payment if `x ≤ s`.
So a set that can settle has the urgent payment just if `x = s`. And any `x` from `s` to `s + 2c` is a circle that can settle without it.

Suppose that netting always settled such a circle when the urgent payment was hopeless, and never when it would take that payment's cash. One more payment of `s + c` from A to B makes sure that there is a circle, and is too large to be part of a sum of `s`.
Watching one cycle would then answer subset sum. Amounts have 47 bits, so a table of all sums is out of reach too. A member can set hundreds of such puzzles in each cycle, and every relay must finish in a fraction of a second.

So unless P = NP, beyond some size netting must either let the circle settle, or let a hopeless trade stop it for good. It lets it settle. The position never holds enough for the urgent payment, so no [queue](../docs/specification/lifecycle.md#rules) is jumped.
[What is promised](../docs/specification/lifecycle.md#what-priority-promises) holds at any size, and the size at which the search stops is a choice: each further trade doubles its steps.
Other members' payments to a position count towards that size, if its trade needs more than a few trades of some other member to be tried, or if those payments and the trades behind them run to thousands.

`TestNettingFindsTheOneSetOfAFewRivalsThatLeavesEnough` plays this with 15 numbers, and `TestNettingFindsTheOneSetOfManyRivalsThatLeavesEnough`, which is expected to fail, with 40.
