# Bug 116: a part that the buyer could pay for never settled

**Found by.** A tester of the core, on real processes.

**How it showed.** A DVP of 100 bonds allowed parts, and waited for the buyer's 1,000. The seller then delivered 60 elsewhere, and the buyer got 500. The 40 bonds for 400 never settled, and the trade lapsed.

**Cause.** The trade waited for the price of the part at its last try, and nothing told it of a debit to its seller. The naive ledger had the same mistake.

**Fix.** A cycle works the part out again for each candidate, and the sweep makes a candidate of a trade whose part has become cheaper. Any change of a position, and not only a credit, now starts a sweep.
At first a sweep among over 32,768 trades could still miss one for good: it counts the trades that it passes, and passed some twice, since a new price moves a trade back in its queue. So a new price starts a sweep too.

Run again on four real validators, the 40 bonds settled for 400.

**Cost.** Such a part waits for the next sweep, which is a block or two unless over 32,768 trades are short. Until then the trade counts with its old price, also for its priority.

**Test.** `TestAPartSettlesOnceItHasBecomeSmallEnoughToPayFor`, `TestASweepThatRepricesManyPartsMissesNone`
