# Bug 411: a coupon without a record date raised no claims

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A repo's buyer kept the coupon.

**Cause.** Only the review at a record time raised claims.

**Fix.** Such a coupon raises them at its own place in the chain, from an index by bond. A review would let an issuer have all open trades searched at will. If the claims are too many, the coupon is refused, and needs a record date.

**Cost.** Protocol version 3. One more index for agreed trades in bonds, whose cost has not been measured.

**Test.** The ledger's script `debts`.
