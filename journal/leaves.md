# What a leaf is sent, and how it finds new uplinks

*Superseded by [roles](roles.md): a leaf now gets only headers and certificates, and has no feed.*

All figures are the simulator's, with 2,000 validators unless it says otherwise. "Before" is `6eb0ef0`.

## One copy of the block

**The problem.** With every height in emergency mode, the median validator of a real run received 9.6 KB/s of consensus traffic and sent 0.7,
against a target of 10 together. Counting messages showed why. Each of four uplinks sent the same block, 2.6 KB of which 2 KB is digests:
three-quarters of a healthy height's bytes. But the copies are also the failover, since the first to arrive wins.

| Option | Would cost | |
|---|---|---|
| Two uplinks send it, and the others if there is no vote | a timer and a trip, in the very height that an outage hits | not built |
| Short digests, looked up in the pool | a round trip more for a leaf that lacks a batch, as when its feed has died | not built |
| Any two of four erasure-coded pieces | the second fastest uplink instead of the fastest | not built |
| **One uplink previews the candidate, and all four send its warrant** | a round trip, if that uplink dies within about 200 ms of the opening | `2d83f51` |

A relay has the candidate two trips before its warrant, so the one copy travels off the critical path. The leaf picks its previewer anew at each height,
from those that have just spoken. Once a height is late, everyone sends everything, as before.

| KB/s | The median sends | receives | The busiest sends | receives |
|---|---|---|---|---|
| Healthy, before | 0.7 | 6.7 | 176 | 219 |
| Healthy, after | 0.7 | 3.5 | 114 | 221 |
| Emergency mode at every height, before | 0.8 | 8.0 | 309 | 543 |
| Emergency mode at every height, after | 0.9 | 4.8 | 268 | 543 |

Previews alone left the p99 of 96 outages at 5.14 s, and the worst went from 6.43 to 6.39 s. The real run has not been repeated; its blocks had 73 batches, not 64.

It saves bytes, not wake-ups: a leaf gets one message more at each height and sends one more. What is left is twelve copies of three certificates,
which are the race itself, and in emergency mode the candidates for which a leaf has a seat.

## Cut-off leaves

**The problem.** The nine slowest of 256 shortened outages were all of one kind: aimed at leaves' uplinks, and silent. With 30% away a quorum needs
nearly every leaf, and those that had lost all four uplinks were slow to come back, for three reasons (cured in `bd736ad`).

- A new uplink didn't show them the candidates that were already out. Committees stuck at 162 to 170 seats of the 171 needed, for one or two timeouts.
- Once the outlook had come, a leaf without a seat expected nothing, and noticed the silence only when the height was overdue.
- It gave four silent uplinks as long as it gives one. Now, if none answers in `T/3`, it replaces three.

| 1,008 outages | p99 | the worst run's p99 | worst |
|---|---|---|---|
| Silent uplinks, before (at 39f83a0) | 5.68 s | 6.80 s | 7.18 s |
| Silent uplinks, after | 5.25 s | 6.33 s | 6.72 s |
| All, before | 5.15 s | 6.80 s | 7.18 s |
| All, after | 5.13 s | 6.33 s | 6.72 s |

The worst (seed 455) strikes between a height's Ratify and Seal, and the seal takes 2 s. We suspect that a late copy of the warrant passes for the
answer to a leaf's vote, so that it stops watching that uplink. That is not yet confirmed or cured.

## What failed

A collector holds a validation back for `T/4` in case a lower one completes. Skipping that when the lower iteration has timed out looked free.
But in 192 attacks on the seal, with 400 validators, 40 runs then had a wait above 8 s instead of 30, and the worst was 13.0 s instead of 10.8. It was taken out again.

Before any of this work those figures were 27 runs and 10.8 s, against an attacker that had no previews to withhold. So **the attack on the seal can pass 10 s**, which the 12 runs
with 2,000 validators don't show.
