# Bug 1272: a slow relay chased short blocks

**Found by** modelling [the slowest return](../slowest-returns.md), which took 63 s.

**Cause.** Catching up ends only once it has the newest final block, and fetched each block's proof from a peer. So it went on for as long as a round trip and a replay took longer than the gap between blocks, even with time to spare. Meanwhile the mempool checks no signatures, so the follower can't take over.

**Fix.** The follower has the newest blocks and their seals, and catching up now takes those three from it. A proof that is long, or that retired keys could have made, is still asked of peers. A batch that the mempool lacks is asked of a likely holder, as [a listing is](bug-1271-a-new-block-waited-for-an-inquiry.md).

**What it gains.** We played `tidelab sim play --row-weight 25 --computers 64 --spread 12` on 64 validators, at 400 rows a second, with 8 relays without power for 14 s. These are the seconds until the last was back, for seeds 1 and up.

| Blocks | Before | After |
|---|---|---|
| 400 ms | 21.5, 13, not in 36, 7.5, 22.5, 11 | 17, 11, 13.5, 7, 15.5, 10.5 |
| 2 s | 14.5, 9.5, 16, 10 | 14, 9.5, 16, 10 |

**So with 2 s blocks it gains nothing,** and the 24 to 28 s at full size will stay. Real processes agree: a ledger node held to 0.09 core, where following took 0.11, was back after 18.4 s before and 21.1 s after, in one run each. It spent 7.5 to 8.5 s on two checkpoints, and then gained only half a height a second on the chain. That is [bug 1300](bug-1300-a-starved-relay-returns-slowly.md).

**Tests.** `TestARelayCatchesUpThoughARoundTripAndAReplayTakeLongerThanABlock`, whose relay now has a validator's proofs, `TestBlocksThatConsensusBringsHaveTheirBatchesFetched` and `TestAFollowerThatLacksOlderBlocksProvesTheNewestForCatchingUp`.
