# Bug 36: a trade settled 32 hours after its give-up time

**Found by.** The review of the ledger's rules.

**How it showed.** A trade was due on a Saturday, and gave up that afternoon. It settled on Monday. A payout did the same.

**Cause.** The due time moved to the next business day, and a trade always gets its first try.

**Fix.** A trade or a payout whose due time moves past its `give up` ends as `lapsed` when it enters, so its desk learns at once.

**Test.** `TestNothingSettlesWhoseDateMovesPastItsGiveUp`
