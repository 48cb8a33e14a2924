# Bug 1452: three kinds of work that nobody paid for

**Found by** an independent model-run test at the limits.

| How it showed | Cause | Fix |
|---|---|---|
| With 65,536 members, the chain stood still for 8 s at a checkpoint | To read one member's positions beside a running block, the ledger copied a list of all members. It also searched all payouts for each | It copies that member's entry, and payouts have an index by issuer. No result changes |
| Refused coupons kept the clock 4 to 7 s behind | Every payout's end woke all the trades of a frozen bond | In protocol version 5 only a repayment's end does, and that takes the operators |
| 32,000 stuck groups of eight kept idle ledger nodes at 45% of a core | Sweeps were spaced by the queued trades, and only one trade of a group is queued | In protocol version 5 the others count too |

Version 4 keeps the last two. The last fix costs a book of stuck groups up to eight times as long between two sweeps, which is what as many single trades have.

**Tests.** `TestOneMembersBooksCostNoMoreAmongManyMembers`, `TestARefusedCouponWakesNoTradeOfAFrozenBond` and `TestSweepsCountEveryTradeOfALinkedGroup`.
