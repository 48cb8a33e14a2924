# Bug 74: replays from 29% of stake leave most rows unanswered

**Known issue.** Replays from faulty relays are now held to their stake's share. But on machines with little to spare, a flood that begins just before a burst can still stall transfers. No answer is wrong. The operators' remedy is to take those relays' stake away.

**Found by.** The review of the mempool, and the outside check of the promises.

**How it showed.** In the simulator, 24 equal validators on 8 cores carry 3,000 rows a second with a third of their time. With 29% of stake playing `replay`, 195,901 rows of 240,000 had no answer.

**Cause.** A batch costs its sender nothing. A relay takes twelve blocks' worth from others whatever its own speed, and reads and decodes even what it then drops. Honest proposers fill blocks with the replays, which frees the senders' room, and a full block is followed at once. So nothing limits the rate.

**Fix.** Each relay has a [lane](../docs/network.md#overload): its stake's share of a block in each interval. It is held to that once its batches hold more replays than fresh instructions, and is left unread if it goes on.
A proposer names no batch that adds nothing. The same run, with its 18 relays, now has no late row. [Rationing by sender](rationing.md) has the figures, and says why honest relays are not held to their lanes.

Skipping laid two older faults bare. A copy passed for a replay after its first batch had expired, and a relay would have batched a void instruction for ever. Both are mended.

The first fix let liars get honest relays left unread in two more ways. One passed a batcher's batches on before its own copies arrived, which then counted as repeats. Others had a forwarder pass on the same large batch again and again, beside a tiny new one.
A copy is now a repeat only if its batcher has sent it before, and a forwarder passes on only a bundle that is all new.

**What is left.** With all 24 validators as relays on the same 8 cores, the case is marginal. Three seeds had no late row, but a workload of 25 s collapsed, with 93,140 rows open when the simulator's judge stopped it for an honest relay that was left unread.
A relay is now left unread for its own batches only if it has lately sent what has settled, which an attacker can't easily make an honest one do. That run had one more change, which counted a wasteful relay's batches as waste before their checks, and which we dropped. In three of five runs nine honest ledger nodes also fell behind, and were still catching up when the attack ended. We have traced neither. With the code as it is, that case had 47,540 late rows in one run, with 15.4 s at worst, and all were answered. To try next:

- A proposer should repack the few fresh instructions of a batch that is mostly replays, which other relays have dropped and must fetch. No submission should rely on such a batch.
- A ledger node that is catching up checks nothing, so it finds no waste. It should take only the lanes, and ask no relay that it leaves unread.

**Cost.** A new message, the warning. An honest relay that an attacker makes look wasteful serves members that are over their shares at half of its lane, for up to 30 s after the attack.

**Test.** `TestABatcherIsNotLeftUnreadForBatchesThatALiarHasPassedOnFirst`, `TestLiarsCannotGetAForwarderLeftUnreadByPaddingTheirBundles`, `TestReplaysCostOtherRelaysAtMostABlockInEachInterval`, `TestARelayThatSendsReplaysWithoutPauseIsLeftUnread`, `TestOneRelayMayCarryAllTheLoadWhileOthersReplayIt` and `TestARelayThatIsMadeToLookWastefulKeepsItsLaneForOtherMembers`, and `TestAnHonestRelayThatBatchesCopiesForManyMembersIsNotLeftUnread`. What is left: `TestAProposerNamesNoBatchOfReplaysForOneFreshInstruction`
