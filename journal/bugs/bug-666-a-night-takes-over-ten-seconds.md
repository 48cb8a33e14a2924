# Bug 666: a night's trades end after more than 10 s

**Found by** an independent model-run review of the tests and documents, as part of [bug 522](bug-522-loosened-tests.md).

**How it shows.** A trade is promised its ending within 10 s of its last time. When 500,000 fall due together, the last need 30 s of blocks. Both checkers allow them 60 s.

**Cause.** A block's budget is about a second's work, in every two, and such a trade takes about 25 µs.

**Open.** Five blocks would each need 2.5 s of work, which is more than a block interval, and would make immediate transfers late. So the ledger would have to become three times as fast. We have not tried that.

**Test.** `TestANightsTradesEndWithinTenSeconds` is expected to fail.
