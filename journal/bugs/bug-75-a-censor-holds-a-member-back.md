# Bug 75: a censor held a member to three transfers a block

**Found by.** The review of the mempool, and the review of the limits that our documents admitted.

**How it showed.** With a ticket or one member's key, a full block could take 537 of 5,907 waiting transfers, and use 155 KB of its 6 MB. In the simulator another member's transfer waited 15 s.

**Cause.** A batch costs at least one place in a block's list, or 6 KiB. The censor copied three of each member's transfers, one to a batch, and relays counted those places against the member's share.

Once that was mended, a full block still owed a member only a fixed share, of about 75 transfers, however much it gave the censor's own member.

**Fix.** Shares are counted in the instructions' own bytes, so packing makes no difference, and there is no fixed share. A block [owes a place](../../docs/specification/network.md#censorship) to any batch that ranks well below the block's own mean.
It must be three-eighths fresh to leave anything out, where it was a quarter, and that now holds for tickets too, which [claims](bug-76-outlast-canvass.md) have made safe.
Beside a load of 3,000 a second, a censor with one member's key must give any other member about 2,400 transfers a block, by arithmetic. With no key it must take them all.

A censor with the keys of ten members must give about 300. That is less than an honest proposer would, but those members are ten times as entitled to the block as their victim, and no relay can tell their transfers from honest ones.

The first fix let a liar get every honest proposer refused: 13 of 320 random mixes of waiting batches did so. A proposer ranked batches behind replays that its repacking then dropped, and its judges didn't. Replays also lowered a flood's rank, and petitions filled repacked batches or were owed a place in a full block.
Proposer and judge now rank a batch behind the members' lines alone, and none of 1,220 mixes is refused.

**Cost.** A censor whose blocks are full can leave petitions out. A proposer may repack half a block, where it was a third. A member with a very long line may wait behind its own smaller batches.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`, `TestOnlyWhatMembersHavePaidForExcusesLeavingOutABulkLane`.
