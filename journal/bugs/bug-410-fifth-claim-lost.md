# Bug 410: a held repo lost its fifth coupon

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** The seller got USD 40,000 of 50,000.

**Cause.** A trade with four open claims raised no more. And its claims stayed held after its release.

**Fix.** It raises all. A claim remembers which holds it has from its trade, and the trade's release lifts those. One of protocol version 2 doesn't know why it is held, and still needs its own release.

**Cost.** Protocol version 3. An issuer can add four open claims to each held or failing trade every day, and no quota bounds those. A cap would lose claims, or let a member that holds its claims stop an issuer's coupons.

**Test.** The ledger's scripts `debts` and `bug-410`. Three cases of `claims` now show the claim released with its trade.
