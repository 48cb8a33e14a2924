# Bug 1088: holds and releases had a gridlock netted again in every cycle

**Found by** `BenchmarkHostile/ten/holds`, which nobody had played in protocol version 4.

**How it showed.** Ten members made a stranger's circle 78 and 86 s late in two runs of 30 blocks, where the manual said 46 s. The delay would have gone on growing.

**Cause.** A release makes its trade fresh, and cost no miss. So each block bought another netting of 116,000 trades, which took three budgets.

**Fix.** In protocol version 4, a `RELEASE` or `MODIFY` that leaves its trade short, or to its links, is a miss. Trades that are toggled so soon rest. The same load is now 30 s late, and 28 s with groups.

**Test.** The script `bug-1088`. The plain ledger has the rule too.
