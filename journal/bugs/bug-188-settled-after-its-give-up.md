# Bug 188: a postponed trade settles after its give-up time

**Mended** by [the settlement clock](../settlement-clock.md). No trade settles on what came after its give-up time. Its case is [a script](../../internal/ledger/testdata/scripts/bug-188). The rules and tests below are gone.

**Found by.** A tester of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it, on real processes.

**How it showed.** A payment was short when it was postponed, and settled 6.9 s after its give-up time, on cash that came only then. Another settled 98 s after it, in a jam that has since been mended.

**Cause.** A trade that awaits its date is never overdue, so that it gets its first try. A postponed trade keeps that step. So does one that netting puts off, with no backlog at all.

**Fix.** A turn that leaves a trade due notes whether it was covered. One that was short at every turn lapses at its time, since a try at any of them would have failed. One that was covered at any turn would have settled but for the ledger's own delay, so it keeps its first try.
Like any late first try, that one goes by what the positions hold when it comes, and so may use cash that came after the give-up time.
On four validators, the payment above now lapses. On [bug 214](bug-214-held-back-until-it-lapsed.md)'s day, 23,840 trades settled, against 23,440 just before this fix, by a sample of 1 in 20.

Our first fix let every postponed trade lapse, which was bug 214. We also tried going by a trade's last turn alone. This is how many settled of one day of 30,000 trades, on the ledger alone, with a cycle every second:

| Give-up time, after the first cycle | No fix | All lapse | Short at the last turn | Short at every turn, as now |
|---|---|---|---|---|
| 0 s | 21,174 | 12,883 | 16,543 | 16,543 |
| 2 s | 20,690 | 14,392 | 16,080 | 20,125 |
| 5 s | 23,568 | 19,910 | 20,869 | 23,321 |
| 10 s | 29,015 | 29,015 | 29,015 | 29,015 |

**Cost.** A short trade lapses even if it was held back from a netting that would have covered it, or if its cash comes in time and its next turn doesn't. That costs most where trades give up before their second turn: on a second such day, 14,379 settled in place of 22,134.
Its outcome `lapsed` comes only at its next turn. The snapshot has one more field for each trade, and all nodes must have the same rule.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-188`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
