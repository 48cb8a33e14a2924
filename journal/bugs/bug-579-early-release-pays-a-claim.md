# Bug 579: a limited user's early release of a sale makes its claim pay

**Found by** an independent model-run test of the fix of bug 475, on real processes.

**How it shows.** A user with no right to give cash releases a root's held sale before the record date. The sale fails, and a claim of USD 1,000,000 is paid with no approval.

**Cause.** A claim starts on hold by who signed its trade, and not by who released it.

**Fix.** A trade remembers the sides whose last hold a user with limits has lifted, also through its match. Their claims start on hold.

**Cost.** Those claims need a release of their own.

**Test.** The ledger's script `users-debts`.
