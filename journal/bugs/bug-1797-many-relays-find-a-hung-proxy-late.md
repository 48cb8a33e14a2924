# Bug 1797: many relays find a hung proxy late

**Open.** A second test played the fix behind the first tester's slower proxy, on a busy machine. The worst waits were 9.4, 10.3, 10.0, 11.0, 8.5 and 13.5 s, where release 0.3 had 5.1, 6.8, 10.8 and 5.9 s. So the proxy in which the fix was measured is an easier case. The cause of the rest is not known, and it takes 68 real relays, so it has no marked test. We keep the fewer nods, since bug 1529 needs no faulty proxy, and was worse.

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

**Cost.** About 2% more packets in a calm network, which is near the spread between runs. A network whose blocks are over 2 s apart gets back many of its nods. Recovery is still a few seconds slower than in 0.3. We did not measure hundreds of relays, or a hang of only some links, and the simulator has no wariness.

**Test.** `TestALoneWriteFindsAHungProxyWhenAllLinksAreQuiet` and `TestOneSilentConnectionCastsDoubtOnWritesThatAskedNothing`.
