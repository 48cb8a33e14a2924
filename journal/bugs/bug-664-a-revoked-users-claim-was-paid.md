# Bug 664: a revoked user's trade still paid its market claim

**Found by** an independent model-run test of the core.

**How it showed.** A user sold bonds that its member didn't hold, and the trade failed over a record date. The member revoked the user before the coupon was paid. The trade went on hold, but its claim paid out USD 50,000.

**Cause.** A revocation looked for its key among a trade's own signatures, and a claim has none.

**Fix.** In version 3 a claim keeps the keys that signed its trade. That covers the two claims of a repo that is closed in cash.

**Cost.** Up to a few dozen bytes for each open claim. One that was raised in version 2 has no signers, so any revocation by its members holds it, also one from before the upgrade.

**Test.** Three parts of the script `claims`, and a mutant.
