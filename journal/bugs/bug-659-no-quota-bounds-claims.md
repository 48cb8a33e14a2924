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

**Why there is no true bound.** Each claim has a ref, a sum and a currency of its own, and can be held, released or cancelled by itself. So each takes memory until it ends. A payer may hold its trade for as long as it likes, and an issuer may pay coupons for as long as its bond lives. To bound their product, one of four things must give:

| What gives | Who loses |
|---|---|
| A coupon is refused, or the held trade or its claims are ended | The other holders, or the buyer, for what the payer has done |
| A claim is settled in spite of the hold | The payer. And one with no cash stays open anyway |
| A trade's claims are merged, for each currency, once their coupons are paid | No debt is lost, but its ref is. Statements, receipts and ISO messages all name it |
| Claims are derived from the trade and a list of its bond's coupons | Nobody, but that list grows too, and so does a trade's history of parts. It is trades plus coupons in place of their product |

Only merging is a fixed bound that loses no money. It changes what members reconcile, so it is the owner's decision, and we have not built it.

**Why it is open again.** It was listed as a limit of any design, but merging is a design without it, and the task was a bound. A second look found no small one that is sound. A lifetime's number of coupons for each bond is a bound only in name: at 1,200, a million held repos still raise a billion claims. To refuse a hold once a trade has many claims changes nothing, since a payer with no cash keeps them open as well. What is left needs a held or unpaid trade for months, in plain sight, and the operators and a supervisor can end it by a close-out.

**Test.** `TestAHeldReposClaimsStopGrowing` is expected to fail. The rate: `TestAHeldRepoKeepsOnlySoManyClaimsOpen`, `TestHeldClaimsStopOnlyACouponThatComesTooSoon` and `TestAMemberThatLeavesTooManyClaimsUnpaidOpensNoTradeInABond`.
