# Bug 1857: a listing whose nodes went away after its first page never ended

**Found by** an independent model-run test of the fix of bug 1475, which caused it. No release had it.

**How it showed.** All nodes were killed while `positions` listed 200,000. It was still waiting after 200 s.

**Cause.** Later pages had no deadline, and a query waits for a working node before it starts its own.

**Fix.** Each later page has 30 s in all, or what is left of the caller's timeout if that is more. At first it had only the 30 s, which failed a listing that had been given five minutes. The case now ends with status 1 after 70 s.

**Test.** `TestALongListingEndsOnceItsNodesHaveGone`.
