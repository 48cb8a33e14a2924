# Bug 246: a postponed trade lapses though its cash came in time

**Mended** by [the settlement clock](../settlement-clock.md). Its case is [a script](../../internal/ledger/testdata/scripts/bug-246). The rules and tests below are gone.

**What happened.** In a backlog, a dated trade that is short at its turn can lapse although its cash or bonds come before its give-up time, if its next turn comes after that. Nothing moves. On a large day, give trades a minute or more before they give up, and instruct a lapsed one again.

**Found by.** The last check of the promises, on real processes. The fix for [bug 188](bug-188-settled-after-its-give-up.md) caused it.

**How it showed.** Of 30,000 trades that fell due together with near give-up times, 78 lapsed with no step that showed a try, and 99 in a second run. They had been short at each of their turns, though covered at some time between.

**Cause.** Since that fix, a turn at which a postponed trade is short counts as its first try. But unlike a waiting trade it is in no queue, so a credit doesn't have it tried, and its next turn can come after its give-up time.

**Fix.** None. Letting it keep its try is bug 188, and [the other rules that we measured](bug-188-settled-after-its-give-up.md) let more lapse. It would have to be tried on each credit, as a waiting trade is, and we have not built that.
We keep the fix, since a trade that has lapsed can be instructed again, and one that has settled too late can't be undone.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-246`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
