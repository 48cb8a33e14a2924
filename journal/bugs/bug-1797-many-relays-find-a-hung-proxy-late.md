# Bug 1797: many relays find a hung proxy late

**Open.** It is mended in part. We keep the fewer nods, since bug 1529 needs no faulty proxy, and was worse.

Found by an independent model-run test of [nods only when asked](../asking-for-nods.md), before its release.

**How it showed.** With 68 relays behind a proxy whose open connections hang, a transfer waited for over 10 s. Release 0.3 needed 5 to 8 s.

**Cause.** A relay with over 64 links asked for a nod only when a write repeated, and most don't. So half of the relays first replaced a connection 8 s after the hang, or later. Even then nothing followed the writes that were already lost, and only the caller turned wary.

**Fix.** A node that hears nothing on any link for 2 s is wary until it hears something. Both ends of a replaced connection turn wary. A node that turns wary asks on each link with an unanswered write in the last 10 s.

These are 68 real relays on seven cores of a busy machine, with the builds taken in turn. The wait is that of a transfer sent at the hang, and the packets are those of 12 calm seconds before it.

| | Waits, in seconds | Packets a second |
|---|---|---|
| Release 0.3 | 5.4, 5.4 | 5,516 |
| Before the fix | 7.1, 10.5, 7.1, 10.7 | 3,889 to 3,974 |
| Wary after 1 s of quiet | 6.4, 5.3 | 6,263 |
| Wary after 2 s, as chosen | 5.6, 7.0, 7.0, 6.9, 5.7, 6.8 | 3,956 to 4,058 |

**What failed.** One second of quiet passes between any two pairs of blocks, so that brought all nods back. Our first proxy, in Python, could not keep up with the calls, and added seconds to every build: 11.8 and 12.8 s before the fix, and 10.2 s for 0.3. Behind it, late questions without the rule on quiet took 14.1 and 11.5 s. With two spare questions a second besides, it was 11.7 s in one run.

**Behind a slower proxy.** A second test used the first tester's proxy, in Python, and had waits of 8.5 to 13.5 s, where release 0.3 had 5.1 to 10.8 s. We counted that proxy's calls in each half second. With 0.3 they began 2 s after the hang, and came in waves. With our fix nearly all came at 5 to 6 s, from both ends of every link at once, and queued.

So a node with many links that has heard nothing for 2 s now waits only 1 s for a nod, from the peers with higher numbers. Such a node nods at once if it has heard nothing for 1 s, or blocks that are far apart would bring calls. These runs had six cores, which other work shared, and the builds took turns.

| | Worst waits, in seconds |
|---|---|
| Release 0.3 | 10.7, 4.9, 7.3, 15.8, 13.8 |
| Before | 12.4, 11.4, 13.6 |
| **The lower end hurries** | 7.6, 8.4, 9.1, 11.4, 7.8 |
| It hurries for as long as it is wary | 10.6, 9.9 |
| Late questions go back only 3 s, alone and with the hurry | 10.4; 9.5, 10.9, 9.5 |
| It hurries, and at its first find asks on all its links, while the higher end waits 5 s | 11.4, 12.6, 14.5 |

The first two runs of the bold row were of a trial without the early nod. Its median is now no worse than 0.3's, but the spread is wide, and no build always keeps to 10 s there.

**Cost.** The first fix adds about 2% of packets in a calm network, which is near the spread between runs. A network whose blocks are over 2 s apart gets back many of its nods. The hurry adds no question, and its packets were not measured.

**What is left.** Behind that proxy one run in five still took over 10 s. If only some links hang, nobody goes deaf, and a lone write on one is not followed up, as it was in 0.3. We did not measure hundreds of relays, and the simulator has no wariness.

**Why the change that caused it stays.** Undoing it would bring back a quarter of all packets among 220 relays, and with them part of bug 1529, in which 192,000 rows were late with no faulty proxy. Behind a hung proxy this release's median is no worse than 0.3's. Only the lone write is still worse, and what matters is repeated within 3 s, which asks. A ration of late questions would sample such links, but we could not measure that among enough relays, and did not add it.

**Tests.** `TestALoneWriteFindsAHungProxyWhenAllLinksAreQuiet`, `TestOneSilentConnectionCastsDoubtOnWritesThatAskedNothing`, `TestANodeThatHasGoneDeafCallsItsHigherPeersFirst` and `TestBlocksThatAreFarApartBringNoSecondCall`. `TestALoneWriteFindsAHungProxyThoughOtherLinksWork` is expected to fail.
