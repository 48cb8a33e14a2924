# Bug 74: replays from 29% of stake leave most rows unanswered

**Found by.** The review of the mempool, and the outside check of the promises.

**How it showed.** In the simulator, 24 equal validators on 8 cores carry 3,000 rows a second with a third of their time. With 29% of stake playing `replay`, 195,901 rows of 240,000 had no answer.

**Cause.** A batch costs its sender nothing. A relay takes twelve blocks' worth from others whatever its own speed, and reads and decodes even what it then drops. Honest proposers fill blocks with the replays, which frees the senders' room, and a full block is followed at once. So nothing limits the rate.

**Fix.** Each relay has a [lane](../../docs/specification/network.md#overload): its stake's share of a block in each interval. It is held to that once its batches hold more replays than fresh instructions, and is left unread if it goes on.
A proposer names no batch that adds nothing. The same run, with its 18 relays, now has no late row. [Rationing by sender](../rationing.md) has the figures, and says why honest relays are not held to their lanes.

Skipping laid two older faults bare. A copy passed for a replay after its first batch had expired, and a relay would have batched a void instruction for ever. Both are mended.

The first fix let liars get honest relays left unread in two more ways. One passed a batcher's batches on before its own copies arrived, which then counted as repeats. Others had a forwarder pass on the same large batch again and again, beside a tiny new one.
A copy is now a repeat only if its batcher has sent it before, and a forwarder passes on only a bundle that is mostly new.
It first had to be all new, whoever had sent it before. A liar could then keep honest forwarders from passing a bundle on, by getting one of its batches to them first.

**With all 24 validators as relays,** on the same 8 cores, the first fix still had 51,189 late rows, with 15.5 s at worst, and nine honest ledger nodes stayed behind until the attack ended. Counting what each relay read showed why.
So that no honest relay would be left unread, only one that had lately sent what had *settled* could be. But a flood begins with copies of what still waits, and a ledger node that the flood has put behind knows of nothing newer that has settled.
So the slowest went on reading and dropping 3 to 5 MB a second, which took the time that they needed to catch up. And only checks found waste, of which they made few.

That rule is gone. A relay whose batches are dropped is told to [stop](../../docs/specification/network.md#overload), and an honest one then only announces its batches. Whoever goes on is left unread, whatever its batches hold.
A batch that must wait for its check is judged by a sample meanwhile, and a proposer repacks the few fresh instructions of a batch that is nearly all replays.
The sample at first took in what a relay passes on too, and then dropped honest proposers' repacked batches in 21 of 500 random mixes.

| One run each, with 24 relays | Late | Worst wait | Ledger nodes that stayed behind |
|---|---|---|---|
| The first fix | 51,189 | 15.5 s | 9 |
| With the sample | 0 | 9.8 s | 8 |
| With the sample and repacking | 3,246 | 11.7 s | 8 |
| With stops too, but a whole block excused however late it comes, for 30 s | 89,861 | | 3 |
| **With a block excused for only 1 s** | 0 | 6.4 s | 0 |
| The same, as it is now | 0 | 7.0 s | 0 |
| The same without the sample, for 30 s | 90,208 | | |
| No attack, for 26 s | 0 | 3.9 s | 0 |

Five more draws of the computers' speeds, played to the end of the first burst at least, had no late row, and 5.9 s at worst. In each, up to five ledger nodes fell behind in that burst. In the one that was played on, they were back by 25 s.
**A liar that dresses its replays as what it only passes on, or as answers, still stalled this case.** That was [bug 110](bug-110-false-bundles-are-read.md).

**Cost.** Two new messages, the warning and the stop. An honest relay that an attacker makes look wasteful serves members that are over their shares at half of its lane, for up to 30 s after the attack.
While it is stopped, its batches take a round trip longer, and no relay that has stopped it forwards them. It can still be left unread by a relay that is over a second behind on its link, for 2 s for each batch that is in the link beyond the depth. No run has shown that.
A network that has [collapsed with no attacker](bug-77-collapse-on-crowded-machines.md) seems to fare worse. In five crowded returns that were late either way, the mean of the late rows rose from 28,000 to 36,000, and was 31,000 without the sample. We have not traced that. Five that were on time still are.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestRelaysThatReplayFillOnlyTheirExpressLanes`, `TestALiarIsLeftUnreadBeforeAQuarterOfABlockHasBeenReadInVain`, `TestAnHonestForwarderThatIsMadeToSendCopiesStopsAndIsNotLeftUnread`, `TestAMemberAloneMayFillBlocksThroughOneRelay`.
