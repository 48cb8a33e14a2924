# Appeals that grow with the relays, and not with their square

**The problem.** On a day with 440 to 490 relays on 122 two-core machines, and a fifth of stake misbehaving, the worst wait was 59 s ([bug 1529](bugs/bug-1529-liars-packets-fill-crowded-machines.md)).
An honest relay's consensus traffic rose from 16 to over 100 KB/s, and stayed there once everyone was honest. That table has 80 anchors, and stand-ins began only above 128.
So in each slow round, and again in each repeat, every relay sent 80 anchors its votes and its question, each anchor asked every relay, and each sent every relay every certificate.

An appeal cures faulty collectors. But on full machines a round is slow because its votes are late, and no anchor can help with that.

## The options

| | Relays that one repeat goes to, with 80 anchors | A bound that rests on no draw | |
|---|---|---|---|
| All anchors | 80 | `W + 3δ` | As it was |
| Eight stand-ins that double at every fourth repeat | 8, 16, 32, 64, and then 80 for good | at the 16th repeat | The prototype. The longer a height is slow, the more it costs |
| Eight anchors at a time, in turn | 8 | at the 10th repeat | An attacker with 30% of stake can be nine anchors in ten, and so most turns |
| **Eight stand-ins, eight more in turn, and the anchors at every eighth repeat** | 16, and 80 once in eight | at the 8th repeat | Chosen |

The first eight stay, so that votes meet although relays count their repeats differently. A question ends when new stand-ins are drawn. Otherwise each certificate also passed between every relay and the last pair's stand-ins.
Only those who have had the votes report a roll in a stall, so a relay checks about 8 of those in a repeat, and not up to 80.

**Who relies on stand-ins.** Lowering the threshold of 128 would have taken the sure 9.8 s from tables that can afford it. But that sum already assumes that no wait is stretched: at most 256 relays, quick rounds, and no crowded machine.
So a relay turns to stand-ins just when its waits are stretched. With 16 anchors or fewer nothing changes.

**A mix.** Some relays may be stretched and others not. About half of the stand-ins are anchors, since both go by stake, and those get everyone's votes. From its first repeat a relay that is not stretched sends to both.
A relay of release 0.3 sends only to the anchors, or with over 128 of them to at least 16 stand-ins, of which ours are the first. No message has changed. At worst the two builds' votes meet at the eighth repeat.

## What it gains

Simulated: 10 s of a stall among equal stakes, with every machine crowded.

| Messages from each relay to the others | 72 validators | 144 |
|---|---|---|
| With the anchors | 846 | 1,669 |
| With stand-ins | 630 | 542 |

The simulated crowded day has only 23 anchors, so it shows little of this. [Its figures](looking-at-the-cores.md#the-jam) are with the other changes.
We also made 60 equal validators rely on stand-ins always, with the usual waits, and played 66 of the strategies once each. The worst wait was 7.7 s.

## The longest wait

With up to 256 relays on machines with room, [the sum](timers.md#the-longest-wait) is as it was. Row by row, in terms of `T` and with `δ` = 80 ms, it is

    (1.36 s + T) + (2T/3 + 3δ) + (8T/3 + 2δ) + (4T/3 + 7δ) + (8T/3 + 2δ) + (T + 6δ) + T/6 + (T + 6δ) + 0.06 s = 10.5 T + 3.5 s

That is 9.8 s, or 14.3 s with 440 relays, where `T` is 1.03 s. It was the same with all 80 anchors.

Only the second and the fourth term need an anchor. In the others an honest winner of a ticket collects. So the sum holds whenever one of the first eight stand-ins is honest.
If 30% of stake is faulty and the relays hold 70%, all eight are faulty in one draw of 900. The cap on duties can make that one in 256.

A faulty proposer can try out blocks, since the draw comes from its closing block's hash. Each further turn of eight takes 900 times as many tries. Repeats come `2T`, `3.7T`, `5.5T`, `8.2T`, `12.4T`, `17.4T`, `22.4T` and `27.4T` into a height, and then every `5T`.

| Tries for each pair | An honest stand-in comes at | The sum grows by | With 440 relays |
|---|---|---|---|
| none | once | | 14 s |
| 900 | the first repeat | `2.7T` | 17 s |
| 800,000 | the second | `6.3T` | 21 s |
| 700 million | the third | `11.8T` | 26 s |
| any number | the eighth, when the anchors are asked | `78T` | 94 s |

Three steps wait for that repeat: the earlier closing block's round, the censor's block and its closing block. The last row needs 64 faulty draws, which takes at least 2^64 tries.

**So this costs something.** A table of over 256 relays and up to 128 anchors had 14 s against every such attacker, and now has 21 s against one that tries a million blocks between two pairs. So does a smaller table while its machines are crowded.
A table with over 128 anchors had 16 stand-ins that doubled, and such an attacker now gains one more repeat there. We found no seed that a proposer can't try out: a certificate's sum depends on who signs, and only emergency mode has tickets.

The table's last four rows are not played in the simulator, whose attackers don't try out blocks.
