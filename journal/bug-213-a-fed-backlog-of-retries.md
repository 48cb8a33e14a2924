# Bug 213: a member that keeps feeding retries holds up a stranger's funded trades

**Known issue.** A member can cheaply keep a backlog of retries going. A stranger's dated trade that doesn't wait, and that one of this member's waiting trades could cover, is then not refused for up to 2,048 cycles. If it has priority, the lesser trades from its positions wait with it, and lapse if their give-up time comes first, though they are funded. Hold the uncovered trade to end the delay.

**Found by.** A review of the fixes for bugs [186](bug-186-held-back-for-each-other.md), 188 and 189.

**How it showed.** On four validators, a member had 1,200 waiting DVPs between its own accounts that never had both legs. Two transfers every 3 s had them all tried again. A stranger's uncovered `high` payment was refused only after that stopped, 215 s late. One of its funded payments waited as long, and another, with a give-up time of 20 s, lapsed.

**Cause.** Every block that has no time for some retries renews the rules for a backlog, for everyone. The uncovered trade then waits for its source, and keeps its reserve meanwhile.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestRetriesThatNeverEndHoldUpAStrangerOnlyForSoLong` and `TestRetriesThatNeverEndLetNoFundedTradeOfAStrangersLapse`, which are expected to fail.
