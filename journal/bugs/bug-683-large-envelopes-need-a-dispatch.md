# Bug 683: a large envelope with no dispatch is rejected

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** Among 198 relays, a valid envelope of over about 50 transfers is rejected unless it is addressed to its relay. The rejection says so. With under 24 KB of `max_block_bytes` for each relay, so can a petition be.

**Cause.** Every faulty relay can batch an envelope that is addressed to none. So those get only [the express lanes](../lanes.md), which every block must hold whole.

**Fix.** None has been built. Relays could take turns at a small share of the bulk lanes for such envelopes.

**Test.** `TestALargeEnvelopeIsTakenWithoutADispatch` is expected to fail.
