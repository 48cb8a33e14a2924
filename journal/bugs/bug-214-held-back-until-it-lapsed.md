# Bug 214: in a backlog, covered trades were held back until they lapsed, with no try

**Found by.** A tester of the fix for [bug 188](bug-188-settled-after-its-give-up.md), which caused it, on real processes.

**How it showed.** 30,000 trades fell due together, each to give up 10 s later. 8,000 to 10,000 lapsed, against at most 200 before the rules for a backlog.

**Cause.** A trade is promised its first try, however late that comes. Bug 188's fix took that from every postponed trade.

**Fix.** That fix is undone. We first kept it for trades that don't wait, since only those are postponed for being short, but 8,400 still lapsed.

**Cost.** Bug 188 was open again, until a narrower fix. And in a rerun of that day 5,300 waiting trades still lapsed after their one try, so 23,800 settled, against 28,100 before the rules for a backlog. Those rules take about a dozen cycles where it took three. With no give-up times 29,200 settle.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
