# Bug 221: a trade with very many sources is refused while one of them is still held back

**Mended** by [the settlement clock](../settlement-clock.md). Its case is [a script](../../internal/ledger/testdata/scripts/bug-221). The rules and tests below are gone.

**What happened.** For up to a dozen cycles after a backlog, some trades can still be held back. A dated trade that doesn't wait, and needs what one of those brings, can be refused as short if over 256 trades could pay it, directly or through others. After a very large day, 8 can be enough. Let such a trade wait, with a give-up time.

**Found by.** A review of the fix for [bug 220](bug-220-refused-after-a-search-was-cut-short.md). It is what is left of that bug.

**How it showed.** In a test, a payment needed the price of a sale that was held back after a stranger's backlog. It settled. With 256 hopeless payments to the same account, it was refused.

**Cause.** A search for sources that is cut short keeps its trade waiting only while the backlog is fresh, and one with priority only while due trades are left over. Trades can be held back for ten more rounds.

**Fix.** None. We tried letting such a search keep its trade waiting for as long as the rules are in force, which mends the test. But in a dense day nearly every search is cut short, so nearly every short trade then waits to the end, and holds back the lesser ones.
Two days of 100,000 trades took 53 and 43 blocks in place of 31 and 30, which breaks the bound of [bug 185](bug-185-a-large-day-jams.md)'s test at that size. Of 30 small days whose trades gave up after 5 s, 16,443 trades settled in place of 17,168, which is the harm of [bug 214](bug-214-held-back-until-it-lapsed.md).
As for [bug 169](bug-169-too-many-sources-to-search.md), a real fix needs a search that goes on from block to block.

**Cost.** None.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-221`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
