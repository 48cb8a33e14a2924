# Bug 1561: a linked trade whose leg stays within one position settles with no cover

**Open.** Found by an independent model-run test of the core.

**How it shows.** Two accounts shared a cash account that held nothing. A trade between them for USD 9,000,000,000 rightly waited for cash. Linked `with` a payment of a cent, it settled, and its receipt gave that amount as moved, with no mark `netted`. The same goes for bonds within one account. No position or supply is wrong.

**Cause.** `PlanTogether` nets such a leg to nothing, so `Debits` skips it. `Move` credits it before it tests for an overdraft. A fix changes outcomes, so it needs a protocol version.

**Test.** `TestALinkedTradeWithinOneCashAccountNeedsItsCover` is expected to fail.
