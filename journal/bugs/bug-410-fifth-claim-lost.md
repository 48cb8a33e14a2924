# Bug 410: a held repo lost its fifth coupon

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** The seller got USD 40,000 of 50,000.

**Cause.** A trade with four open claims raised no more.

**Fix.** It raises all. As the manual says, each held claim still needs its own release.

**Cost.** Protocol version 3. An issuer can add four open claims to each held or failing trade every day.

**Test.** The ledger's script `debts`.
