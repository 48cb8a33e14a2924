# Looking at the cores during a slow round

**The problem.** A validator stretches its waits by its *slowdown*, which is an average over about 8 s. That was wrong at both ends of trouble.

- **Too long.** In a black start at full size, a fifth of stake failed again during the backlog, and left exactly 70%. The chain stopped and the cores stood idle, but a seal took 4.4 s. The gauges still said 14 or more, so a relay waited up to 1.6 s to wake the leaves whose leads had died, as long again for the collectors, and 3.2 s to repeat anything. We infer that from the waits' lengths.
- **Too late.** When an attack fills the cores, the gauge takes three readings, or 6 s, to pass 8. Meanwhile rounds take 1 to 2 s, the usual timeout of 0.6 s runs out again and again, and a height has a dozen candidates. Two are ratified, the seal is spoilt, and the pair takes 11 s.

**The rule.** While its vote in a round of all stake waits, a relay that shares its cores reads their idle time every 200 ms. If they are a third idle, that round has the usual waits: a *lull*. If they never are, and the round lasts 800 ms, the machine counts as crowded for 10 s: a *jam*.
In a lull appeals still go to the [stand-ins](stand-ins.md), so hurrying costs few packets.

## The lull

Simulated: 200 validators whose gauges say 14. A random 30% of stake loses power as the seal's round begins, with its collectors in every other seed.

| Until the block is final, in seconds | Eight seeds |
|---|---|
| Gauges that say 1 | 0.47, 0.54, 0.53, 0.38, 0.50, 0.34, 0.50, 0.39 |
| Gauges that say 14, before | 1.66, 1.70, 1.73, 0.86, 1.69, 0.82, 1.70, 1.72 |
| With the lull | 0.50, 1.72, 0.52, 0.32, 0.50, 0.32, 0.51, 1.68 |

In the odd seeds the simulator has two machines in three say that they are full, and the two that stay slow are of those.
We reproduced 1.7 s of the 4.4, and not all. There the relays' last rounds had been slow too, which doubles the first wait.
None of this has been timed by itself on real machines.

| Option | |
|---|---|
| No crowded wait in any round of all stake | It brings back the waking and the appeals in just the slow rounds that [bug 77](bugs/bug-77-collapse-on-crowded-machines.md) was about |
| A quicker gauge | It reads every thread's figures, and a short average would flap with each block's execution |
| Late votes go to the anchors at the next beat | It helps only if every collector and the proposer are dead, and doubles the appeals of every slow round. Not built |

## The jam

Simulated: 600 validators with 220 relays on 30 computers, which are 40% busy at rest, for 20 s of trouble. In one case a fifth of stake equivocates. In the other it forges and floods, while 12% returns on old disks.
This table's rows have a prototype's bans, and no nods. Each figure is one run, and near the limit small things decide.

| The worst wait | Equivocation | A return among forgers |
|---|---|---|
| Stand-ins alone | 14.3 s, and 3,637 rows open | over 12 s, and 2,856 open after 15 s |
| And cheaper tickets | 14.8 s, and 3,589 open | |
| And a validated block holds its rivals back for `4T` | 13.9 s, and 3,712 open | over 14 s |
| The gauges multiplied by 2.7 from the first moment | 9.0 s | 8.1 s |
| A jam after 600 ms, under a tenth idle | 10.8 s | over 16 s |
| After 600 ms, under a third idle | 9.8 s, at a quarter | 11.0 s |
| The same, and after any round of 900 ms | | 11.1 s |
| **After 800 ms, under a third idle** | **7.6 s** | **15.3 s** |

We chose 800 ms although 600 did better in one case, since faulty collectors can make any round last 640 ms.

With the real bans and nods, which shed liars more slowly than the prototype's, we played both again. These are one run each too.

| The worst wait, and the rows open at the end | Equivocation | A return among forgers |
|---|---|---|
| Without stand-ins and the look at the cores | 19.7 s, and 3,917 | over 18 s, and 3,808 |
| With them | 15.8 s, and 2,943 | 13.1 s, and 1,664 |

**So that stand-in still has late rows.** Under equivocation honest relays' votes, questions and certificates were then a sixth of all packets. Half were liars' votes, and a tenth their handshakes.

At full size, with these changes and all the others of that day, the crowded day's worst wait went from 65 s to 25 s, on quicker processors. We can't say what part is ours.
Under equivocation signatures were then about 15% of a relay's validator, and handshakes over a quarter. Faulty leaves made many of those, probably since each draws a new uplink whenever one bans it.

**A wrong guess.** We thought that rivals were the cause, and held them back for longer. That gained nothing: the repeats, the wakings and the rolls of a slow height cost as much, and only the crowded waits put off all of them.

**The simulator's gauge reads low.** It stays at 4 to 5 on full computers, where real relays on the crowded day averaged 13. So there the jam does all of the gauge's work, and on real machines only that of its first seconds. Expect a smaller gain there.

## What it costs

- A relay that shares its cores reads `/proc` at the start of each such round, and every 200 ms of it.
- Within 10 s of a jam, a proposer that withholds its batches wastes `4T` in place of `T`. An attacker can make a round last 800 ms for relays that it shows a block early. So [the sum of the longest wait](timers.md#the-longest-wait) now also assumes that the cores are a third idle at some time in such a round.
- An outage without an attack is as it was. With 600 validators on computers a third busy, three seeds gave the same p99 to 10 ms with and without all this, 3.2 to 3.3 s. On overloaded computers they gave 12.5, 12.7 and 9.4 s, against 12.3, 12.9 and 9.5 s. So nothing here shortens the wait around a drop, unless gauges are over 8.
- A relay with an idle machine still proposes its rival, however full the others are. That is what the return's first slow height comes from.

## Votes' signatures

In the simulator those are 35 to 40% of a slow height's work. In profiles of real relays on the crowded day they were 27% of a relay's validator: 12% for leaves' votes, 6% for evidence, 3% for candidates and 3% for rolls.

| Change | Gains, by counting |
|---|---|
| A ticket and its proposal share one pairing, and one Miller loop, since they have one key | 1.17 to 1.46 ms in place of 1.88 to 2.12, in three runs of `BenchmarkTicketAndProposal` |
| A validated block's ticket is not checked again if its candidate had the same, and otherwise shares the certificates' pairing | one pairing of two, for every validator and every such block |
| Two votes that may be evidence share a pairing too, if one peer sent both | the same, for up to eight accusations a height |
| Leaves' votes on a candidate wait while another block is being ratified | those of each rival, unless the block fails |
| Only stand-ins report a roll in a stall | up to nine in ten of those, with 80 anchors |

The first two and the fourth did not move the worst wait, as the second row of the jam's table shows.

**What stands in the way.** A lot of leaves' votes has only two of them, and once leaves are woken four uplinks check each. A relay must check what it carries, because a collector bans it for a false vote. Longer gaps between lots would delay just the last votes, which a bare quorum waits for.
