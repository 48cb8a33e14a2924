# Bug 659: no quota bounds market claims

**Found by** us, as a cost of the fix of bug 410.

**How it showed.** A repo that is held gets one more open claim from each coupon, up to five a day. Beside a million repos, that fills the ledger nodes' memory within days.

**Cause.** Each claim is a debt with a ref of its own, and none may be dropped.

**Tried.** We tried holding a day's first coupon to the limits that later ones have. The script `debts` then had an honest issuer's only coupon refused for its holders' repos, which is bug 658 again. Coupons with a record date would still have had no bound. We built none of these:

| Option | Against it |
|---|---|
| Refuse a coupon while its bond or its issuer has many claims | Any holder could then stop an issuer's coupons for good, as in bug 571 |
| Count claims against their payer's quota | That is bug 417, and the repos that are open would still get more |
| Merge a trade's claims | The sum needs a new ref, so programs would see debts end unpaid |
| Keep paid coupons once for each bond, and raise a trade's claims as its earlier ones settle | This would bound them. But a trade would have to remember what it owed at each record time, and outlive its own ending |

**Fix.** Protocol version 4 refuses what would raise too many, in two places.

- While a bond's open claims have 16 record dates, its next coupon must be 25 days after the last. So a trade has about 20 claims, and then at most five more in each 25 days. The rule sleeps until the network has eight shares' worth of claims, so that one held repo can't slow a weekly coupon.
- Claims outlive their trades, so a member could make new trades for each coupon. One that is the payer of eight shares' worth, beyond its spare room, gets no room for a new trade in a bond.

We argued against a plain cap for each bond or issuer: a holder with a million repos would reach it with one coupon, and stop all later ones. A cap for each bond also bounds nothing, since an issuer has 32,768 bonds.

**Cost.** It is no fixed number. A repo that stays open and held still gains claims for as long as it lasts, at a twenty-fifth of the old rate. A holder with 93,000 unpaid claims, on a network of 180, can hold an issuer to monthly coupons.

**Test.** `TestAHeldRepoKeepsOnlySoManyClaimsOpen`, `TestHeldClaimsStopOnlyACouponThatComesTooSoon` and `TestAMemberThatLeavesTooManyClaimsUnpaidOpensNoTradeInABond`.
