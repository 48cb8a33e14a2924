# Bug 659: no quota bounds market claims

**Found by** us, as a cost of the fix of bug 410.

**How it shows.** A repo that is held gets one more open claim from each coupon, up to five a day. Beside a million repos, that fills the ledger nodes' memory within days.

**Cause.** Each claim is a debt with a ref of its own, and none may be dropped.

**Not mended.** We tried holding a day's first coupon to the limits that later ones have. The script `debts` then had an honest issuer's only coupon refused for its holders' repos, which is bug 658 again. Coupons with a record date would still have had no bound. We built none of these:

| Option | Against it |
|---|---|
| Refuse a coupon while its bond or its issuer has many claims | Any holder could then stop an issuer's coupons for good, as in bug 571 |
| Count claims against their payer's quota | That is bug 417, and the repos that are open would still get more |
| Merge a trade's claims | The sum needs a new ref, so programs would see debts end unpaid |
| Keep paid coupons once for each bond, and raise a trade's claims as its earlier ones settle | This would bound them. But a trade would have to remember what it owed at each record time, and outlive its own ending |

**Test.** `TestAHeldRepoKeepsOnlySoManyClaimsOpen` is expected to fail.
