# Bug 35: a trade of top priority lost its cash to a normal one

**Found by.** The review of the ledger's rules.

**How it showed.** Payments of 100 at `top` priority and 150 at `normal` waited for the same cash. When 150 came by a coupon or a dated trade, the normal one settled.

**Cause.** Only a position's own queue knew of priorities. Netting chose by value before any retry. A trade that fell due, or had waited for its other leg, took what it found.

**Fix.** Whatever the ledger tries by itself first [gives way](../../docs/specification/lifecycle.md#rules) to the covered trades of higher priority, and a cycle retries before it nets.
But the cash may come from netting itself. So if netting's set passes over a trade with priority, it [searches for a set that has that trade](../../docs/specification/lifecycle.md#what-priority-promises), and changes nothing unless it finds one.
The search misses nothing until its steps run out, and members have equal shares of those. After that, one pass for each member still gives the trade whatever comes without that member's rivals.
The search first missed that any member could use up another's steps, by offering it a payment out of a puzzle of 31 trades. A case of five trades then went wrong, as did 11 of 1,500 small random ones. The last eighth of the steps now goes to sets that add only the member's own trades, and none of those goes wrong.
That missed the usual gridlock, in which the set must gain a counterparty's payment: the same offer spoilt 148 of 567 small random ones among three members. Now that eighth also tries a few trades of each other member, and it spoils none.
In 500,000 random sets of up to ten trades, no subset did better by priority. What is left is [a limit](../limit-priority-in-a-large-circle.md).

Four earlier fixes failed. Netting twice let a retry put a thief's trade on hold in between, which the second netting then settled. Netting in rounds ran out of time with 200 circles, and then went by value.
The last two took rivals out first, and put them back if that had gained nothing. Taking out can't exchange one rival for another, so they kept the wrong ones in about 1,100 of 150,000 small sets. And when they ran out of steps, a circle of 1,700 trades waited for ever behind hopeless ones.

On the way we found two more faults. A member's turns all went to a counterparty's endless trades of top priority; now, while retries have a backlog, it passes over such a trade.
And each due trade searched its positions' queues, uncounted, so one member made a cycle take 1.6 s. A cycle now remembers the least that a queue needs.

**Cost.** A trade that is put off settles by a retry or in a later cycle, and less may settle in all. A cycle may try about 2,000 more trades. Choosing among 32,000 trades, in the worst case that we could build, took 0.4 s for 180 members and 0.5 s for 1,000.
These are random payments in gridlock, all of one member, over six blocks. Each is one run. The earlier fix put off three quarters of the set, so that retries settled it over four blocks, and the search settles it in one.

| Accounts, payments, urgent ones | Urgent ones settled, by the earlier fix | By the search | All settled, by the earlier fix | By the search |
|---|---|---|---|---|
| 180, 20,000, 1,000 | 1,000 | 1,000 | 16,007 | 16,993 |
| the same, with less cash | 1,000 | 991 | 14,886 | 14,434 |
| 180, 20,000, 10,000 | 9,990 | 10,000 | 16,253 | 16,289 |
| 180, 2,000, 100 | 93 | 99 | 844 | 998 |
| 2,000, 20,000, 2,000 | 1,895 | 1,855 | 10,725 | 10,953 |

**Test.** `TestTheTradeWithPriorityGetsTheCashHoweverItArrives` and the others in its file, among them `TestNettingKeepsTheRivalsThatLeaveEnoughForTheTradeWithPriority`, `TestTradesWithPriorityThatCannotBeCoveredHoldUpNoVeryLongCircle` and `TestTheCircleWithPriorityGetsTheCashThatTwoNeed`.
`FuzzNoSubsetOfASmallDayDoesBetterByPriority`, `TestATradeWhoseSearchRunsOutStillGetsWhatComesWithoutARival`, `TestAMembersPuzzlesLeaveAnotherItsSteps`, `TestAPaymentOutOfAPuzzleDoesNotLeadItsPayeesSearchAstray`, `TestAPaymentOutOfAPuzzleDoesNotHideTheCashThatOtherMembersBring`, `TestAgreesWithNaiveLedgerWhenTradesCompete`.
The limit is shown by `TestNettingFindsTheOneSetOfManyRivalsThatLeavesEnough`, which is expected to fail.
