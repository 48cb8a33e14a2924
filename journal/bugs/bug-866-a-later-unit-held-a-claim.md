# Bug 866: in a backlog, a later unit of face amount held a claim

**Found by** the random days of the plain ledger, on about one seed in 400, before protocol version 4 was released.

**How it showed.** A bond got its face decimals after a coupon's record time. On an idle ledger the claim was paid. If the clock was still before that time, it started on hold as exceeding par.

**Cause.** The clock read the decimals as they were at the newest block.

**Fix.** A change of them goes on the agenda, like a suspension. To keep them in each trade would have left older trades a par that is a hundred times too high.

**Test.** The script `register`, which is played again at four budgets.
