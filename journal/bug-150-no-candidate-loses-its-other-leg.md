# Bug 150: among more short trades than a cycle takes, a DVP with priority can lose its other leg

**Known issue.** While over 32,768 trades are short or due, a DVP of `high` or `top` priority that lacks both legs can lose its cash to a lesser trade, if one cycle's netting brings both. It takes a DVP that the search for candidates misses, as when two deliveries bring its bonds together. Hold the normal trades that can wait.

**Found by.** A tester of the core, on real processes, with [bug 144](bug-144-no-candidates-between-sweeps.md).

**How it showed.** Beside 40,000 short trades, two deliveries of 5 bonds and a payment of 100 fell due. The buyer's normal payment was netted, and its DVP of 10 bonds for 100 went on to await cash, in 8 rounds of 8.

**Cause.** The search starts afresh from each due trade, and has a limit. A short trade that is no candidate has a claim only on the position that it waits for.

**Fix.** None yet. Adding up what all due trades bring would mend this case, but not one in which the search has reached its limit. That takes an index of the short trades with priority by their other leg, and a claim on both legs at once. Neither has been built.

**Cost.** None.

**Test.** `TestATradeWithPriorityGetsBothLegsFromNettingAmongMoreShortTradesThanItTakes`, which is expected to fail.
