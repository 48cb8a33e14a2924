# Bug 74: replays from 29% of stake leave most rows unanswered

**How it showed.** In the simulator, 24 equal validators on 8 cores carry 3,000 rows a second with a third of their time. With 29% of stake playing `replay`, 195,901 rows of 240,000 had no answer.

**Cause.** A batch costs its sender nothing. A relay takes twelve blocks' worth from others whatever its own speed, and reads and decodes even what it then drops. Honest proposers fill blocks with the replays, which frees the senders' room, and a full block is followed at once. So nothing limits the rate.

**Fix.** Each relay has a [lane](../docs/network.md#overload): its stake's share of a block in each interval. It is held to that once its batches hold more replays than fresh instructions, and is left unread if it goes on.
A proposer names no batch that adds nothing. The same run now has no late row. [Rationing by sender](rationing.md) has the figures, and says why honest relays are not held to their lanes.

Skipping laid two older faults bare. A copy passed for a replay after its first batch had expired, and a relay would have batched a void instruction for ever. Both are mended.

**Cost.** A new message, the warning. An honest relay that an attacker makes look wasteful serves members that are over their shares at half of its lane, for up to 30 s after the attack.

**Test.** `TestReplaysCostOtherRelaysAtMostABlockInEachInterval`, `TestARelayThatSendsReplaysWithoutPauseIsLeftUnread`, `TestOneRelayMayCarryAllTheLoadWhileOthersReplayIt` and `TestARelayThatIsMadeToLookWastefulKeepsItsLaneForOtherMembers`
