# Rows in slow pairs

**The problem.** On a crowded day at full size, pairs of 6 to 8 s gave waits of 20 to 25 s, and 37% of rows missed a block.

**How we knew.** We suspected proposers, since rows that were sent seconds before an opening were not in its block. That was wrong. In the logs that we have, no proposer left batches waiting during the slow pairs.
The clients' traces showed that the rows had not left the desk: "sent" in a report is when the client got them. From 62 s to 110 s each of the six traced clients sealed one envelope every 4.0 s. Two rules for overload did that ([bug 1786](bugs/bug-1786-rows-wait-at-the-desk-while-votes-are-slow.md)), though relays had room.

So a row could wait 4 s at the desk, 1 to 4 s to be replicated, up to 10 s for an opening, and up to 11 s for the seal.

## Options

| | |
|---|---|
| Aim the envelope at the opening | Not possible. A block opens 1 to 2 s before the client learns of the last, at no fixed gap |
| **Gather for 2 s while blocks are over 4 s apart and relays have room** | Chosen. It changes nothing while blocks come sooner |
| Gather for 1 s | One run of *slow votes*, seed 1: a median of 12.2 s and a p99 of 18.1, against 11.5 and 17.4 with 2 s. Relays sent 11% more bytes |

## Measured

These are runs of `tidelab sim play`, in seconds, as median / p99 / worst. We have no run at full size with this change alone.

| | Seed | Before | After |
|---|---|---|---|
| Slow votes | 1 | 13.0 / 18.7 / 21.1 | 11.5 / 17.4 / 19.9 |
| | 2 | 12.8 / 17.8 / 19.8 | 11.6 / 19.3 / 20.3 |
| | 3 | 12.2 / 18.5 / 20.0 | 11.4 / 16.1 / 17.8 |
| | 4 | 12.0 / 18.8 / 20.4 | 12.7 / 19.2 / 20.8 |
| | 5 | 12.8 / 21.0 / 22.9 | 11.3 / 17.1 / 17.8 |
| | 6 | 13.8 / 19.8 / 22.6 | 12.6 / 19.4 / 21.8 |
| | 7 | 12.7 / 17.9 / 20.4 | 11.6 / 16.5 / 18.1 |
| Full cores, weight 1.3 and slowness 4.4 | 1 | 21.8 / 37.5 / 40.0 | 22.0 / 37.8 / 40.3 |
| | 2 | 15.5 / 30.1 / 31.0 | 16.9 / 30.1 / 31.1 |
| Weight 1 and slowness 4.2 | 2 | 27.6 / 40.6 / 41.4 | 24.4 / 37.2 / 38.3 |
| Weight 0.6 and slowness 4.8 | 1 | 29.6 / 44.9 / 47.3 | 30.1 / 45.8 / 48.2 |
| | 2 | 14.0 / 20.7 / 22.9 | 13.8 / 20.7 / 22.9 |
| Overload, weight 7 | 1 | 14.7 / 21.9 / 24.0 | 14.7 / 24.8 / 29.2 |
| | 2 | 18.6 / 29.6 / 30.6 | 18.5 / 28.7 / 29.9 |
| | 3 | 13.4 / 20.4 / 25.5 | 13.7 / 20.6 / 21.5 |
| | 4 | 19.0 / 29.6 / 30.7 | 20.0 / 30.8 / 31.5 |
| Weight 9 | 1 | 23.3 / 41.9 / 47.6 | 23.4 / 39.2 / 47.2 |

- *Slow votes* has 48 equal validators, 60 members and 1,000 rows a second for 70 s, with `--computers 24 --row-weight 3 --cost Sync=220ms`.
- *Full cores* has 200 validators, 72 relays, 90 members and 1,000 rows a second for 45 s, on 14 computers.
- *Overload* has 100 validators, an outage of 30% and 6,000 rows a second for 30 s, with `--computers 12 --slowness 2.3`.

**It takes 1.5 s off the worst wait where votes are slow, and gains nothing where cores can't carry the rows.** At a weight of 7 the p99 rose by 3% in the mean. Five runs with quicker blocks came out the same before and after. Four heavier ones ended with rows open, both before and after, and we stopped some others that hardly moved.

## What else the records show

| | The measurement | |
|---|---|---|
| Polling links for congestion | 4 to 6% of a ledger node | [Mended](bugs/bug-1785-every-link-is-polled-for-congestion.md). By count, about 56 system calls a look in place of 440 |
| Handshakes | 10% of the sampled ledger nodes from 60 to 105 s | Most of it is in the liars' processes, whose profiles include the adversary. An honest node has a few percent, and more once a change adds relays and liars return from bans of 7 s |
| Slow replication | A first relay took up to 4 s, and the client's patience grows with slow blocks | Not changed. It probably explains the few rows that missed a second block |
| "Held" comes 0.5 s after "backed" under censorship | Not counted | By the code, a fetch waits for its lag, then asks hubs of which a fifth withhold, and forgets who failed with each block |
| New ledger nodes of a change | 12 to 18 cores while the chain is slowest | Not changed. They could yield while it is late |

**What stands in the way** is the pair itself. A row that just misses an opening waits for the next and then for its seal, so 15 s needs pairs of under about 5.5 s.
