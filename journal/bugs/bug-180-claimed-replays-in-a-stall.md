# Bug 180: claimed replays piled up without limit in a stall

**Found by.** A review of the changes since `cf174e89`. The fix for [bug 76](bug-76-outlast-canvass.md) caused it.

**How it showed.** While no block became final, a faulty relay passed on small batches of settled transfers that an accomplice had claimed. It kept within its lane, and the other relays kept them all, in memory and on disk.
With blocks of 1 MiB, a relay held 12 MB after 150 s where it had room for 6, and went on. Lanes let 30% of stake send about 3 GB an hour with the default blocks.

**Cause.** A relay that has no room still takes two small batches with each claim. Batches with nothing fresh don't count as one of the two, so that they can't keep out one that a verdict turns on. But they were themselves taken by that rule, and only a final block makes them expire.

**Fix.** The rule admits only a batch that has a fresh instruction. No verdict turns on any other.

**Cost.** A relay that has no room looks up such a batch's instructions before it takes it, until it finds a fresh one. A batch that has none goes on its sender's tab.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestAStallKeepsMemoryAndTrafficFlat`, `TestRelaysThatReplayFillOnlyTheirExpressLanes`.
