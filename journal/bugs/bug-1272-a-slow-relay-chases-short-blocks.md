# Bug 1272: a slow relay chases short blocks

**Open.** Found by modelling [the slowest return](../slowest-returns.md), which took 63 s.

**Cause.** Catching up ends only once it has the newest final block, and fetches each block's proof from a peer. So it goes on for as long as a round trip and a replay take longer than the gap between blocks, even with time to spare. Meanwhile the mempool checks no signatures, so the follower can't take over.

**A likely fix.** The follower has these blocks and their seals. It could hand them to the replay, which would save the round trip.

**Test.** `TestARelayCatchesUpThoughARoundTripAndAReplayTakeLongerThanABlock` is expected to fail.
