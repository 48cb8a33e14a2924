# Bug 666: a night's trades end after more than 10 s

**Found by** an independent model-run review of the tests and documents, as part of [bug 522](bug-522-loosened-tests.md).

**How it shows.** A trade is promised its ending within 10 s of its last time. When 500,000 fall due together, the last need 9 to 14 s on quick machines, and 28 s with 0.6 of a core. Both checkers allow them 60 s. A transfer waits as long while a due trade is left [on its own positions](bug-1085-a-transfer-waited-for-tomorrows-trades.md), or [beside other waiting transfers](bug-1406-waiting-transfers-hold-each-other-up.md). A link, and a request about a due trade, still wait for the whole clock.

**Cause.** The clock [no longer pauses](../a-night-without-pauses.md), so this is the trades' own work, with two seconds between the night's first two blocks.

**Test.** `TestANightsTradesEndWithinTenSeconds` is expected to fail. It plays a network whose pairs of blocks take 2 s.
