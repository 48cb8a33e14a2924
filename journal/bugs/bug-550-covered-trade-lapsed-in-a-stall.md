# Bug 550: after a stall, trades lapsed though their cover came in time

**Found by** an independent model-run test of the core.

**How it showed.** The cover settled as of 3 s before their give-up time.

**Cause.** Only a trade that awaited its date had a last call. The others heard of a credit in the next moment, which was too late.

**Fix.** A trade that waits for cover or for a link has one too. A drain at each due time would have let old trades take the cash before those with priority were admitted.

**Cost.** Protocol version 3. One more index for short trades, and more last calls.

**Test.** The ledger's script `stalls`.
