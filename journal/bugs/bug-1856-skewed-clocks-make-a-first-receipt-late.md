# Bug 1856: with clocks at both ends of the tolerance and 30% of stake away, a few receipts are late

**Open.** Found by an independent model-run test of the core, in 3 runs of 7, with several networks on six cores. Release 0.3 has it too.

**How it shows.** Of ten equal validators, two have clocks 1.9 s fast and two 1.9 s slow, and three others are killed. At 300 rows a second, one to six of 30,000 take 10 to 12.2 s. The three that were looked at had give-up times 2 to 4 s after their sending, and ended as `expired`.

**Cause,** inferred and not traced. The quorum needs the slow clocks, which wait about 2 s for a fast proposer's date. A row that expires meanwhile is then held back for a further pair, until the chain's time has passed its deadline.

**What was tried.** The same faults in the simulator, with four seeds, gave at most 4.4 s. So no test shows it, and no fix has been tried.

**Test.** `TestRowsAreOnTimeWithClocksAtBothEndsOfTheToleranceAndThirtyPercentAway` plays that schedule, and passes.
