# Bug 1465: the cash agent's routine took a daily sweep off the ledger only once

**Found by** an independent model-run test of a custodian's week.

**How it showed.** On the second evening `withdraw` printed the first receipt, and moved nothing. The agent had paid out twice.

**Cause.** The manual made the agent's ref from the member's, and a sweep has one ref for all its days.

**Fix.** The ref is made from the row's `id`, which is also short enough for any member's ref. The manual now says too that cash can't go back after the cut-off.

**Cost.** None.

**Test.** `TestTheCashAgentsRoutineTakesOffEachDaysSweep` runs the manual's own commands on two evenings.
