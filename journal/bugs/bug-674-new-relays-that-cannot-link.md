# Bug 674: a change started though its new relays could not reach each other

**Found by** the simulator, on a lead from an independent model-run test of the core's ordering.

**How it showed.** Four leaves were given nearly all stake. Each reached the old relays, but none of the other three, as with wrong addresses. All signed Ready, and the chain then stalled.

**Cause.** Ready said that a new relay had the ledger, which it can fetch from the old ones.

**Fix.** None yet. A relay should sign Ready only while it has links to relays that hold the ledger share of both tables.

**Test.** `TestAChangeWaitsUntilItsNewRelaysReachEachOther` is expected to fail.
