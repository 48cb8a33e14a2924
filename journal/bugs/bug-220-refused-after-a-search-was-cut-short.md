# Bug 220: a trade is refused because the search for its sources was cut short

**Mended** by [the settlement clock](../settlement-clock.md). Its case is [a script](../../internal/ledger/testdata/scripts/bug-220). The rules and tests below are gone.

**What happened.** In a backlog of retries, a dated trade with priority that doesn't wait can be refused as short, though one of those retries would have covered it. That takes over 256 trades that could pay it, directly or through others. On a very large day, 8 can be enough. Let such a trade wait, with a give-up time.

**Found by.** A review of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which traced the seven refusals in its table.

**How it showed.** On the ledger alone, 98,304 payments fell due or waited among 24,576 accounts. Seven were refused that settle with five times the limits. Four of them needed a payment that was covered, and only awaited its retry. The other three then had no sources left.

**Cause.** The block had used up its looks, so each search stopped after 8. A search that was cut short kept its trade waiting only while due trades were left over, and by then only retries were.

**Fix.** In part. Such a search keeps a trade of normal priority waiting while work of either kind is left over, and in the round after. That day now has no refusal. See also [bug 221](bug-221-a-held-back-source-among-too-many.md).
At first this held for every priority. But a trade with priority holds back others while it waits, and those then lapsed or were refused, which is [bug 233](bug-233-held-back-to-a-wrong-ending.md). So the fix is undone for such trades.

| On the ledger alone | Before | For every priority | For normal priority, as now |
|---|---|---|---|
| Two days of 30,000 trades: settled, and most blocks | 57,757 in 11 | 57,787 in 12 | 57,757 in 11 |
| The same, giving up 2, 5 or 10 s after the first cycle | 44,626, 48,842, 57,757 | 44,065, 49,259, 57,775 | 44,626, 48,842, 57,757 |
| Two days of 100,000 | 187,652 in 31 | 189,097 in 37 | 187,707 in 31 |
| 200 days of 200, with a cycle of 24 | 19,957 in 98 | 20,252 in 104 | 20,038 in 98 |
| 500 random gridlocks | 40,057 in 433 | 40,048 in 433 | 40,057 in 433 |
| Of 3,000 busy days, those that seem to break a promise | 3 | 3 | 3 |

With the fix for every priority, on four validators, [bug 185](bug-185-a-large-day-jams.md)'s day cleared within 22 s, and 29,200 settled. On two of [bug 214](bug-214-held-back-until-it-lapsed.md)'s days, 23,400 and 24,540 settled, against 23,840 and 25,120. Those are single runs on a busy machine, by a sample of 1 in 20.

**Cost.** [Bug 169](bug-169-too-many-sources-to-search.md) is wider: a backlog of retries now delays the refusal of a normal trade that has too many sources, for up to 64 cycles. It lapses instead if its give-up time comes first. All nodes must have the same rule.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-220`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
