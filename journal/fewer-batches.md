# Fewer batches, and fewer rows that miss their block

**The problem.** On two-core machines with three ledger nodes each, a packet costs each end 160 to 800 µs. About 180 relays had desks, and each cut four times for a block. And 6% of the peak day's rows missed their block, and so lost a whole pair (bug 750).

## Who batches

| Option | |
|---|---|
| Only 32 relays may batch, and others pass envelopes on | [Built once](batchers.md). It costs a trip, and a failover of its own. Old clients would wait longer, and the bound on censorship would need a new argument |
| **Desks prefer 32, and any relay still batches** (chosen) | No rule of Check changes. If every batcher drops, or a desk reaches none, it is served as before |

The 32 are drawn by duties, and not the largest, which are the busiest machines and drop together. Their express credit is that of a relay among 64, from version 4. We did not take it from the others, since a keyless caller's largest envelope would have halved. So faulty relays that held every batcher could fill 9 MiB of a block, and not 6.

## The least number of packets

Every relay must receive each byte, and should send about as much. With N relays in G groups, that takes N/G forwarders for each group, so a round of cuts is N²/G packets, and 2BG more for B batchers' pushes and acknowledgements. The least is 2N√(2B): 16 for each relay. The grid has 18. So under a heavy load only B and the number of rounds can give much.

A light load needs no even spread of bytes. So a region's batchers share one forwarder in each group, and take more only as each would send over 3 MB a second. That also leaves fewer ways for a slow forwarder to hold up a group. Forwarders now pass on the lists of slots that mend gaps, which only they would otherwise get.

| 200 relays in the package's model, 3,000 rows a second | Messages that a relay sends for a block | The busiest sends, KB/s |
|---|---|---|
| `37f3865a`, with desks at 180 relays | 105 | 279 |
| Desks at 32 | 67 | 338 |
| Three cuts in place of four, and shared forwarders | 35 | 768 |
| No cut on hearing that a block is ratified (below) | **25** | 876 |
| Shared forwarders, but old clients at 180 relays | 76 | 472 |

Of the 25, 16 are pushes to forwarders and their acknowledgements, and one is the canvass. **Three cuts at first gained nothing.** We had also begun to aim at the end of a late block's closing block, and a relay that heard of a ratified block before the next opening took it for late, and made a fourth.

| Not built | Why |
|---|---|
| Always sharing | Each forwarder would send six times the load: 20 MB/s in a peak |
| Larger groups of batchers, and twice the groups | It saves 14% among 300 relays, and nothing among 200 |

## Naming batches in advance

| Option | |
|---|---|
| Wait longer for the checks | The turn is only 600 ms, and the slowest proposer would set everyone's pace |
| Name whatever its batcher has signed (the study's patch) | One faulty relay could spoil every candidate, tickets too, which breaks [the sum](timers.md#the-longest-wait) |
| A bad envelope gets no outcome, and spoils nothing | Nodes that replay have no signatures, so blocks would have to list the bad ones |
| **Only the first proposer does, and nobody for a minute after a failure** (chosen) | The sum already gives the attacker every first turn |

We first made only the proposer wary. But a liar can show a bad batch to each next proposer alone, which drops it, and the others would never learn. They do see the candidate name a batch that never comes, or lack a slot, so those count too. A faulty proposer can therefore switch this off, which is only as it was before.

## What the full-size run showed

The peak day at `e017886f` had a p99 of 5.2 s, and in its peaks a fifth of the rows missed their block. Six clients' traces and the proposers' logs gave these causes.

| Cause | Change |
|---|---|
| Half of the envelopes went to a far relay. The cuts counted back from the aimed one, so the departure at 660 ms came just too late for its cut, and the aimed one carried over a third of the rows | Early cuts count from the opening |
| The aimed cut missed for 12% of those rows, since 40 ms must cover three busy machines | One more cut, at 190 ms. The last two also go straight to the proposer. A block then costs a relay about a third more messages than in the table above |
| Tickets left out 10 to 54% of a block, in all seven logged shortfalls. An absent proposer is skipped at once, so they propose as early as it would have, and our gathering had put off their checks | A ticket may name batches in advance for half a timeout. It then only takes the place of the turn that the sum gives the attacker. Large checks don't gather just before a block |

We had thought that the client's three departures would meet three cuts. They do at a near relay.

## A ceiling on floods

The grey day's flood goes to every relay with no dispatch, and so into the express lanes, which went first and knew no window. Members with real transfers were then refused. These are single runs of the study's stand-in for the grey day, at half its rate: four ledger nodes of 0.3 core, 12 clients, and a flood from 15 s on. The machine was shared.

| p99 of the rows sent in each 10 s, in seconds | 0 | 10 | 20 | 30 | 40 | 50 | The flood had |
|---|---|---|---|---|---|---|---|
| `37f3865a` | 3.7 | 7.1 | 9.5 | 11.6 | 11.9 | 13.4 | 116,000 |
| A ceiling by the chain's pairs, no lower than a third of the others' load | 3.0 | 7.4 | 11.2 | 10.7 | 7.6 | 6.9 | 125,000 |
| And a quarter of the window for a member's express load | 3.5 | 6.3 | 8.0 | 8.0 | 8.5 | 6.1 | 138,000 |
| **And by the relay's own time too, down to the busiest other member** | 3.3 | 7.5 | 6.6 | 5.0 | 5.7 | 4.8 | 58,000 |

**We had wrong** that a flood shows in slow pairs. With full cores the pairs took only 1.2 to 2 s, while rows waited at every step before the block. A relay's own time for a block rose from 0.6 to 3.2 s, which is the sharper sign. The chain's time still counts, since a flood with dispatches would find the quickest relay.

| Not built | Why |
|---|---|
| A smaller window, or a smaller part of it for any one member | It would hold back the peak day's busiest member at slower relays, while the chain has time |
| A ceiling from the first slow pair | A drop makes one slow pair just as a peak begins. The price is the column at 10 s |
| Counting express lanes when a relay admits to its bulk lane | Faulty relays could shut a member out by replaying its envelopes |

The price is that a large file beside other traffic gets 1.2 s of work in each block, once it has made three pairs late.

## The grey day on 300 relays

In the simulator, with 500 validators at a tenth of the rate and `--row-weight 10`, `37f3865a` made no block between 10 and 15 s, and we stopped it. `391151b4`, which has others' work too, had a p99 of 5.7 s and a worst wait of 6.4 s over the first minute. **On real machines `e017886f` collapsed within 10 s,** with half of each machine spent on packets. The simulator's flood goes through a client, to a few batchers. The bench's goes to every relay, and so made all 300 send batches. By the code, each then also announced its late batches to all the others, every 2 s, and every 450 ms with an answer if they had no acknowledgement.

| Change | |
|---|---|
| A relay that is no batcher takes no bare request that needs several cuts, from a member that is in six express lanes | Faulty relays can put a member there by replays. It can then still use batchers, or smaller requests |
| After an announcement a relay is quiet for half its own lag, times the busy relays | Peers can't cause a lag, so the bound on censorship holds on machines that keep up |
| Repeats of an announcement that back off (dropped) | A relay that had been cut off took 1.3 s to be heard again, where its test allows 1 |

Neither had run at full size when this was written.

## Overload

Six relays share one core, and 180 clients two others (the study's `overload.sh`, cut to 35 s). These are single runs on a machine whose other cores were full, and the same build varied by a third.

| Receipts a second, when offered | 4,000 | 8,000 | 16,000 | 24,000 |
|---|---|---|---|---|
| `37f3865a` | | 1,300 | | 1,700 at 32,000 |
| The new client | | | 2,500 | |
| Waiting requests share an equation, and a turn at the pool | 1,000 | | 1,800 to 2,300 | |
| **And a slow relay's beats are spaced** | 4,500 | 6,200 | 4,800 | 3,200 to 4,000 |

**So four times the capacity settles 52 to 65% of the best, and we wanted 90.** The best is several times what it was.

Every session had a request under way, and each said ten times a second that the node was busy: 800 messages a second, against 200 of all other kinds. That kept the node busy, at any load. We first blamed the queue for the door. Sharing turns took the door's checks from 14% of a node to 8, and showed no gain by itself.

What is left is that each client offers every relay its envelopes, a third of the node goes on reading and refusing those, and pairs take up to 10 s. Limiting the express lanes to a quarter of the window brought pairs to 5 s, but settled 1,200 and 2,700 a second, so we took it out.
