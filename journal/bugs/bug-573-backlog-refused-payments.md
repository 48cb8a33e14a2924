# Bug 573: a backlog had covered payments refused

**Found by** an independent model-run test of the fix of bug 415, which caused it.

**How it showed.** Beside one hopeless payment, 3,616 of 20,000 small ones were `too many open instructions`, and the rest waited 30 s.

**Cause.** A trade counted though nothing could cover it, a payout counted whatever its size, and a transfer without room to wait was refused.

**Fix.** If nothing may credit a position, the trades that it can't cover don't count. A payout counts for its sum. A transfer without room goes ahead.

**Cost.** Such a transfer can again take a due trade's cover.

**Test.** The ledger's script `contests`.
