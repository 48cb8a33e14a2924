# Bug 749: a ledger node that returns replays a night in place of fetching a checkpoint

**Found by** a model-run study of a busy night on 2,000 validators, at `76608ced`.

**How it shows.** The 66 nodes that returned took a median of 30 s to catch up, and 76 s at worst.

**Cause.** `considerSnapshotSync` wants a checkpoint eight heights ahead, and `costOfReplay` leaves out the settlement clock's work.

**Fix.** We played the night on four validators, with each ledger node held to half a core on a crowded machine. One was killed 6 s into it, and started 15 s later. Single runs:

| | Opening | Catching up | Back after |
|---|---|---|---|
| Before | 13 s | 31 s | 46 s |
| It weighs any checkpoint three heights ahead, and counts changes that no instruction explains as the clock's work. An import indexes afresh if half the trades have changed | 15 s | 20 s | 37 s |
| And opening stops at a night's first stored block, and nothing is executed while changes are fetched | 8 s | 22 s | 33 s |

The night itself took 46 to 53 s there, and the node had less of a core than its peers, so in the last two it was back only as the night ended. The second row also has the clock's new pacing.
The last run's log showed replay jobs of 5 s holding up checkpoints that had come meanwhile. So a job now ends after 16,384 outcomes, and the stored blocks wait a block interval for news of the peers.

Logs from 2,000 validators then showed imports of 5 to 10 s, where eight heights took the chain 12. So an import now counts as two fifths of the clock's work since the node's own checkpoint, and a node that has executed most of that replays the rest.
To prefer changes always, as the study's patch did, would make every short absence leave a gap in the history.

**Cost.** A node that restarts in a night comes up below the height that it had, as after damage, and replays its own blocks if no peer is ahead.

**Tests.** `TestARelayThatReturnsInANightSkipsToItsCheckpointUnlessItIsNearlyThere` and `TestARelayThatRestartsInANightReplaysItsOwnBlocksOnlyIfNoPeerIsAhead`.
