# Bug 1522: with no sequential iteration and one parallel one, transfers are late

**Found by** a model-run replay of an earlier case, in one run of two.

**How it showed.** With `sequential_iterations=0` and `parallel_iterations=1`, which are allowed, a payment waited over 15 s with all stake connected.

**Cause.** About one relay wins a ticket, so in a third of the waves none does. The height then ends in an empty emergency block. `waits.Table.ObserveHeight` takes each of those for slow checking, and doubles the wait. In the simulator, four such heights in a row took 2, 4, 7 and 13 s.

**Fix.** From version 5, fewer than eight winners count as eight. With 30% of stake away, one wave in 270 then has no proposer.

Not to double the wait after a height without candidates was passed over. A proposer that is slow to build its block needs just that, and five empty heights in a row would still take 10 s. To refuse such parameters would have kept a network that has them from upgrading.

**Cost.** Such a network sees more candidates in emergency mode. `TestTicketsAreWonInProportionToStake`, which draws three winners, now runs in version 4.

**Test.** `TestRowsAreOnTimeWithOneParallelIterationAndNoSequentialOne`. The case passes.
