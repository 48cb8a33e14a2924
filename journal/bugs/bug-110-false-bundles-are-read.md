# Bug 110: a relay that poses as a forwarder is read far beyond its lane

**Ended by [lanes](../lanes.md):** all that is read in vain counts against one meter for the link. The test is `TestALiarIsLeftUnreadBeforeAQuarterOfABlockHasBeenReadInVain`. What follows is about the mempool of `96af0dd7`.

**It was a known issue.** Faulty relays can make transfers late on machines with little to spare. Each can have every other relay read about 4.5 MB in vain, and as much again after 90 s. With 29% of stake doing so, or just flooding with replays, on full cores that the attackers shared, transfers waited up to 19 s in the simulator and 22 s on real processes. No answer is wrong. The operators can take those relays' stake away.

**Found by.** A developer, during the work on bug 74.

**How it showed.** By argument, as [bug 74](bug-74-replays-collapse-the-chain.md) was mended, and then in the mempool's model.
We then played bug 74's case, with 24 relays on 8 cores, and had the attackers put another's name on each batch. **215,890 rows of 240,000 had no answer** after 60 s.

**Cause.** An honest relay too sends what is dropped, and a liar can make it: another's bundle that has come by a second way, a repacked batch, a late answer, or a batch that finds no room. Nothing bounded that at the sender.
So the receiver had to excuse four blocks of it in each interval, and a liar could dress its replays as any of those. Requests were remembered by digest alone, so one excused any number of answers from anybody.

**Fix.** In part: the rate is mended, and the first burst is only smaller. Each link has a [tab](../../docs/specification/network.md#overload), of the bytes that were read in vain, whatever name they bore. The sender asks for that count through the same link, and keeps within it.
So the receiver can leave unread whoever doesn't, with no guess at how late a message may be. What is excused falls from eight blocks and 12 MB a second to 0.7 of a block and 49 KB a second.

| The liar sends | Now |
|---|---|
| Batches under another's name, or bundles, false or true | They go on its tab. A forwarder whose tab is full only lists the batches |
| What it has announced, and was then asked for | That goes on the tab too. An honest relay's answers wait for room |
| What was once requested, or is final | A block's or a canvass's request excuses one answer, from the relay that was asked. What a canvass asks for is [bug 139](bug-139-offered-replays-are-read.md) |

Our first build had two tabs, and also excused a block of late batches. Each disguise alone then made no row late, but a liar that mixed them had all three excuses, and 166,686 were late. So there is one tab.

| One run each | Late | No answer | Worst wait |
|---|---|---|---|
| Simulated, under another's name, before | 200,957 | 216,327 | |
| The same, after | 0 | 0 | 7.6 s |
| Five disguises mixed, with the highest limit at 4.3 MB and no step for small batches | 0 | 0 | 7.2 s |
| **Five disguises mixed, as it is now** | **31,639** | 0 | 18.8 s |
| 14 real validators on 4 cores, under another's name, before | 126,403 of 210,000 | 0 | 19.7 s |
| The same, after, with answers that waited in another way | 1,023 | 0 | 10.2 s |
| The same, as it is now | 0 | 0 | 6.5 s |

The two mixed runs differ little in what is excused, so that case is on the edge. The real runs shared a busy machine, and their attackers shared the 4 cores. There plain `replay`, under the attackers' own names, had 72,257 late rows before this fix and 56,623 after, with 24 s at worst. That was partly the machine, and partly [bug 176](bug-176-lanes-ignore-a-relays-speed.md), which has runs to compare.

**A smaller tab failed.** With a base of a forty-eighth of a block, and steps of a thirty-second, a liar is left unread within a quarter of a block, as the test asks. But in the model a proposer then missed 96 of 311 small batches that its canvass had found.
And a liar that sends its replays through honest forwarders had a relay check 71,000 of them, where under 10,000 are allowed. Forwarders with full tabs only list the batches, and what is then asked for seems to count against each forwarder's lane and not the liar's.

To try next: have a forwarder's answer keep its batcher's signature, so that it counts against the batcher. A smaller tab may then do.

**Cost.** Four new kinds of message, and a flag in requests. A query and its statement follow each 256 KiB of batches on a link, and a link carries at most 3.9 MB of a relay's own batches in a round trip.
An attacker can fill honest forwarders' tabs, so that batches take a round trip longer, and leave a relay about 0.4 MB in a round trip for its own. A proposer that repacks half a block twice within two minutes may have to let the second be fetched.
A relay that has restarted knows its tabs only once its links have brought the first statements.

**Test.** `TestALiarIsLeftUnreadBeforeAQuarterOfABlockHasBeenReadInVain`.
