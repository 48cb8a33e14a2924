# Bug 1360: the naive ledger counted claims that a trade had forgotten

`tidelab sim --short --seed 310002290` found the two ledgers apart at `e4417e40`. A trade had five open claims, and its payer had its quota. Then came the bond's second coupon of that day with no record time. The ledger took it, and the naive one refused it.

[The specification](../../docs/specification/payouts.md) refuses it if the four claims that the trade remembers are all open. One of those had ended. The naive ledger counted every open claim, forgotten ones too. So the fault was in the checker, and no node had a wrong outcome.

It now remembers four, and the specification says which. `TestAClaimThatATradeHasForgottenRefusesNoCoupon` fails without that.
