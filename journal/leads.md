# A leaf uses one uplink, and what else a block costs a validator

**The problem.** At full size an empty block cost a leaf 26 ms, a relay's validator 76 ms, and a machine with 16 validators 0.95 s, so short blocks were slower than long ones. Three-quarters of the messages went between leaves and their four uplinks, which carried the same news down and the same votes up.

**The roofline.** Under today's signing rules a leaf casts three votes in a pair of heights. Each needs one message in, one out, one pairing check, one signature and one save. It must also see six certificates.

## What it costs now

Real processes, with 500 ms blocks and next to no load: 300 validators, 30 of them relays, on 32 cores of an EPYC without AVX-512. Each figure is the kernel's account of 15 s. `d439d514` and `8e509df1` ran in turn, three times each. The host took so much from the first pair that neither kept the pace, and from the new build's third run that it lost about a twentieth of its blocks.

| For each 500 ms | Before | After |
|---|---|---|
| A leaf, ms | 21.5, 21.2, 22.0 | 10.7, **11.0**, 10.4 |
| Its wake-ups | 119, 167, 170 | 39, **46**, 43 |
| A relay's validator, ms | 71.8, 55.9, 58.6 | 34.9, **34.5**, 32.6 |
| TCP segments of all nodes | 17,000, 23,800, 24,000 | 5,700, **6,900**, 6,600 |

**A machine misses its 0.35 s.** Simulated at full size, it went from 56% busy to 34%, and to about 28% once the costs were refitted to the new profiles. That is about 0.5 s where it was 0.95. Two-thirds of a leaf's time is now BLS, so the next large step is a round fewer: the chained vote.

Each step by itself, in ms a block, from `perf` on 31 leaves with 1 s blocks. That machine was a busy Xeon, and each is one run.

| | BLS | All else | Wake-ups |
|---|---|---|---|
| Before | 16.9 | 12.5 | 213 |
| Three joint checks and no Attest (BLS); leads, and 6 syncs for 10 (the rest) | 9.9 | 6.3 | 131 |
| A slack of 10 ms for Go's monitor thread, chores on one timer, and the committee's votes by the lead | 9.4 | 4.7 | 63 |

Sending a seal or a roll only every 1.5 s came last, and was not measured alone. A further certificate in a check costs 52% of the first.

## Leads

A leaf tells one uplink to lead, and the others to rest. The question was how to fall back.

| Option | Why not |
|---|---|
| The leaf times its lead | It can't tell a dead lead from a slow round, nor see that its vote was dropped. When all are present, no certificate has its vote anyway |
| After a slow round, use every uplink for 8 heights, as the prototype did | More work makes rounds slow, which keeps everyone awake. That is worst just after a drop |
| Wake the leaves within 240 ms, so that a round's bound of 640 ms holds as it is | Honest rounds take about that long in an outage |
| The collector names the missing leaves | A packet for every relay, and a faulty collector needs the timer anyway |
| **A relay whose round is slow wakes its leaves, until the next seal** | Chosen. It keeps no memory, so no slowness outlasts its pair. Under attack each pair pays for one waking |

A leaf changes its lead at once if the link breaks, and otherwise at the seal, when it knows who spoke during the trouble. We first left a committee's candidate and votes on every uplink, thinking that they concerned 30 leaves. But a committee has 2,048 seats, and those were a third of all messages. A waking there would come too late for the iteration's timeout, and would follow every block that is slow to check. So a resting uplink just shows the candidate after 200 ms, and the leaf answers it.
Leads wait for protocol version 4, since an older build bans the sender of a message that it doesn't know.

### What a drop costs

A silent drop of a random 30% takes the leads of three in ten of the leaves that are left. If relays hold 80% of stake, the quorum doesn't need those. If they hold 70%, one round waits for the waking. These are the seconds from the proposal to the seal of the block that the drop hits, where later blocks take 0.6. They are simulated, on 500 validators with 75 relays, and each column is one run.

| | In mid-pair, twice | Between pairs, three times |
|---|---|---|
| Wake after 400 ms | 0.96, 0.95 | 1.18, 1.27, 1.30 |
| **Wake after a third more than the slowest recent round** | 0.73, 0.73 | 0.92, 1.04, 1.06 |
| **And a leaf turns to a resting uplink that shows it a candidate first** | 0.76, 0.72 | 0.85, 0.89, 0.91 |
| And that relay then wakes all its leaves (dropped) | 0.76, 0.72 | 0.85, 0.91, 0.91 |

A fixed short wait would keep everyone awake throughout an outage, whose rounds take 230 to 290 ms.

### The longest wait

A relay wakes its leaves at most 400 ms after its own vote. Their votes are back at 560 ms, go to the anchors at 970, and have a certificate at 1,130, or 1,210 with a trip's skew. So a waking adds at most 0.57 s to a round of 0.64 s, once in a pair.

But a relay also wakes them when a height has lasted 1.2 s. In [the sum of 9.8 s](timers.md#the-longest-wait), both heights of transfers take 1.76 s to be validated, so all leaves are awake before their first round, and stay so until the seal. A spoilt seal is no seal, so that covers the emergency block too.
To make a pair pay for a waking, the attacker must let its block be ratified within 1.2 s, where the sum allows 2.12 s or more. It gives up 0.92 s to gain 0.57. **So the sum is still 9.8 s,** with the same gaps as before.

The simulator's attacks, on 150 validators with one seed each, waited 0.2 to 0.3 s longer at the median. The worst of the first 66 went from 5.83 to 5.47 s. Four new ones aim at the leads, and waited 2.6 to 5.3 s. **`outlast-with-forks`, which the sum doesn't cover, is the worst:** 7.4 to 7.7 s in four seeds, against 6.0 to 7.3 s with leads turned off. We did not trace it. Each further pair that an attack lasts can pay for one more waking.

## The brief's three failures

Simulated on 2,000 validators, with one seed each and 20 rows a second.

| | |
|---|---|
| A random 30% freezes, on a table with 280 relays and 2 s blocks | The block that it hits is sealed after 1.44 s, and later ones after 0.8 to 0.9. The longest gap is 2.8 s, and the worst wait 4.0 s |
| Every height is in emergency mode, with 1 s blocks | The busiest validator sends 237 KB and takes 0.14 core. A leaf sends 4 packets a second |
| 800 validators return to three ratified rivals | The lowest wins, and all are on one chain 1.7 s later |

With 1 s blocks that table's outage had pairs of 2 s and a worst wait of 6.3 s. Relays were then all telling each other the gap that they needed, and those packets tipped rounds into appeals.

## What we didn't keep

| Option | Result |
|---|---|
| A relay's own vote waits for its leaves', to share a packet | 4% fewer packets from a relay, and a seal 30 to 60 ms later |
| A collector tells only its own region, if the others' collectors have voted | The median wait fell 0.1 s in three seeds, but the p99 went both ways |
| A standing question covers only the asker's height | The p99 rose 0.2 to 0.9 s in three seeds |
| Stand-ins take the appeals of over 256 relays, and double slowly on crowded machines | Worse in one overloaded run: 197 packets a second from a relay, against 158 |
| A bundle leaves at 75% or 90% of its leaves' stake, and the next sooner | At most 16 ms of 630 |
| Leaves skip the Validate certificate, as the prototype did | Not built. A leaf's proof of finality holds that certificate, so a faulty lead could falsify it. Skipping Check would save 0.7 ms, but changes when a vote may be signed |
| One sync for a save, and not two | Not built. The second tells a damaged last record from one that was never synced. So three votes take six syncs |

[Two patches](tried) have the first four: `relay-packets.patch` against `8e509df1`, and `stand-ins.patch` against `82f23777`.

**What is next.** While a height waits for slow ledger nodes, every relay repeats its votes and questions to every anchor, and the anchors then send each certificate to all who asked. On a grey day at full size, relays' validators sent three times their usual bytes. That is probably why, but we have not counted it.
