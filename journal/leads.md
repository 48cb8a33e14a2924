# A leaf uses one uplink, and what else a block costs a validator

**The problem.** At full size an empty block cost a leaf 26 ms, a relay's validator 76 ms, and a machine with 16 validators 0.95 s, so short blocks were slower than long ones. Three-quarters of the messages went between leaves and their four uplinks, which carried the same news down and the same votes up.

**The roofline.** Under today's signing rules a leaf casts three votes in a pair of heights. Each needs one message in, one out, one pairing check, one signature and one save. It must also see six certificates.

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
