# Fewer batches, and fewer rows that miss their block

**The problem.** On two-core machines with three ledger nodes each, a packet costs each end 160 to 800 µs. About 180 relays had desks, and each cut four times for a block. And 6% of the peak day's rows missed their block, and so lost a whole pair (bug 750).

## Who batches

| Option | |
|---|---|
| Only 32 relays may batch, and others pass envelopes on | [Built once](batchers.md). It costs a trip, and a failover of its own. Old clients would wait longer, and the bound on censorship would need a new argument |
| **Desks prefer 32, and any relay still batches** (chosen) | No rule of Check changes. If every batcher drops, or a desk reaches none, it is served as before |

The 32 are drawn by duties, and not the largest, which are the busiest machines and drop together. Their express credit is that of a relay among 64, from version 4. We did not take it from the others, since a keyless caller's largest envelope would have halved. So faulty relays that held every batcher could fill 9 MiB of a block, and not 6.

## The least number of packets

Every relay must receive each byte, and should send about as much. With N relays in G groups, that takes N/G forwarders for each group, so a round of cuts is N²/G packets, and 2BG more for B batchers' pushes and acknowledgements. The least is 2N√(2B): 16 for each relay. The grid has 18. So only B and the number of rounds can give much.

| Not built | Why |
|---|---|
| Three forwarders for a group, one for each region | It saves 12 packets a round, but each of them sends six times the load: 20 MB/s in a peak |
| Larger groups of batchers, and twice the groups | It saves 14% among 300 relays, and nothing among 200 |

## Naming batches in advance

| Option | |
|---|---|
| Wait longer for the checks | The turn is only 600 ms, and the slowest proposer would set everyone's pace |
| Name whatever its batcher has signed (the study's patch) | One faulty relay could spoil every candidate, tickets too, which breaks [the sum](timers.md#the-longest-wait) |
| A bad envelope gets no outcome, and spoils nothing | Nodes that replay have no signatures, so blocks would have to list the bad ones |
| **Only the first proposer does, and nobody for ten minutes after a failure** (chosen) | The sum already gives the attacker every first turn |

We first made only the proposer wary. But a liar can show a bad batch to each next proposer alone, which drops it, and the others would never learn. They do see the candidate name a batch that never comes, or lack a slot, so those count too. A faulty proposer can therefore switch this off, which is only as it was before.
