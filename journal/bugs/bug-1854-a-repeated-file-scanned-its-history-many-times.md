# Bug 1854: with one relay in reach, a repeated file of open trades took minutes

**Found by** an independent model-run test of the clients and connectors. The fix of bug 1455 had caused it.

**How it showed.** A desk that reached one relay of four sent 130,000 dated trades, 500,000 payments, and the first file again. After 110 s and 4.4 GB, a fifth of that was answered.

**Cause.** Without credible nodes, only the member's history shows that a trade is still open. Each 1,024 lines scanned it for themselves, all at once.

**Fix.** A key has at most two scans for endings at a time, and whatever comes meanwhile shares the next. A pruned start fails only the inquiries that need it.

**Cost.** The case now takes 14 s and 1.5 GB, in one run. Release 0.3 took 6 s and 0.4 GB, since it believed the relay. A small inquiry can wait for one of two long scans.

**Test.** `TestSearchesForEndingsShareTheirScansButNotTheirFailures`.
