# Bug 417: coupons used up another member's share

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** Twenty claims left their payer no room for a trade.

**Cause.** Claims counted as their payer's instructions.

**Fix.** They don't count against a share, and take no spare room.

**Cost.** Protocol version 3.

**Test.** The ledger's script `debts`.
