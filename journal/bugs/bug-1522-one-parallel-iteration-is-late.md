# Bug 1522: with no sequential iteration and one parallel one, transfers are late

**Open.** Found by a model-run replay of an earlier case, in one run of two.

**How it shows.** With `sequential_iterations=0` and `parallel_iterations=1`, which are allowed, a payment waited over 15 s with all stake connected.

**Cause.** About one relay wins a ticket, so in a third of the waves none does. The height then ends in an empty emergency block. `waits.Table.ObserveHeight` takes each of those for slow checking, and doubles the wait. In the simulator, four such heights in a row took 2, 4, 7 and 13 s.

**Test.** `TestRowsAreOnTimeWithOneParallelIterationAndNoSequentialOne` is expected to fail. The same seed has no late row with 14 parallel iterations.
