# Bug 1561: a linked trade whose leg stays within one position settles with no cover

Found by an independent model-run test of the core.

**How it shows.** Two accounts shared a cash account that held nothing. A trade between them for USD 9,000,000,000 rightly waited for cash. Linked `with` a payment of a cent, it settled, and its receipt gave that amount as moved, with no mark `netted`. The same goes for bonds within one account. No position or supply is wrong.

**Cause.** `PlanTogether` netted such a leg to nothing, so `Debits` skipped it, and `Move` credited it before it tested for an overdraft. A cycle's run did the same for a group.

**Fix.** From protocol version 5 the position must hold such a leg, before the group or after it, as for a trade that is alone. To mend only the plan left the test failing, since the next cycle settled the group. **Versions up to 4 keep the bug.**

**Test.** `TestALinkedTradeWithinOneCashAccountNeedsItsCover`.
