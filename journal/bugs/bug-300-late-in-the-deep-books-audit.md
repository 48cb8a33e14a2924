# Bug 300: the audit found late receipts in a deep book

**Known issue.** No answer was wrong.

**How it showed.** At `d2a52d7b`, on 100 validators and 28 cores, with seed 8837. No row was late by the bench's rule, and no immediate transfer waited over 3.3 s. But the audit's `ten-seconds` failed in 597 of 2,779,807 cases.

**Cause.** Not traced, since we kept no record of the run. We guess that these were first receipts of waiting trades, which the bench's rule doesn't time. Two runs at full size kept that promise.

It did not show at a fiftieth of the size, on ten validators with that seed: the worst of 55,597 waits took 2.4 s.

**Test.** None. `tidelab workload --scenario deep-book --validators 100 --seed 8837` makes the load.
