# Bug 1966: a payment could pass the opening of its account

**Found by** an independent model-run review of the fix of bug 1596, which caused it. No release had it. It was shown in the client alone, and not on real processes.

**How it showed.** While a member was rationed, its `OPEN` went ahead of the backlog in an envelope of its own. If the backlog then ended at once, a later payment to that account could land first, and be refused.

**Cause.** What goes ahead left a copy only if it stopped something, or shared a ref or a position with a later row.

**Fix.** Whatever is not rationed by a source leaves one.

**Test.** `TestAnAccountsOpeningThatHasGoneAheadStillComesBeforeAPaymentToIt`
