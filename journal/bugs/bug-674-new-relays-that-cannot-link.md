# Bug 674: a change started though its new relays could not reach each other

**Found by** the simulator, on a lead from an independent model-run test of the core's ordering.

**How it showed.** Four leaves were given nearly all stake. Each reached the old relays, but none of the other three, as with wrong addresses. All signed Ready, and the chain then stalled.

**Cause.** Ready said that a new relay had the ledger, which it can fetch from the old ones.

**Fix.** A relay signs Ready only while it and the relays that it has links to hold the ledger share of both tables. An old relay counts every new one as linked: without that, one absent newcomer made the old relays look unready too (the story `change-not-ready`). The model needs no change, since there any block may start any change.

**Cost.** A new relay that has its ledger before its links signs one block later, as in the story `handover`. The relays of any quorum hold that share, so no change is blocked. The rule sees only the links between validators, and not those between their ledger nodes.

**Test.** `TestAChangeWaitsUntilItsNewRelaysReachEachOther`.
