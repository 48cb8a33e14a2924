# Offering more must not settle less

**The problem.** Twelve relays on two cores, offered 22,000 rows a second by 180 clients, settled 3,700. The API took over half of each node. It was the fourth collapse that clients had fed, so we wrote down what was wrong.

**Every rule judged one relay against a fixed time, and answered with more work.** That is right if one relay is slow, and a feedback if all are.

| A relay was | So | Which cost |
|---|---|---|
| 100 ms late | All 16 were pinged five times a second | Up to 900 messages a second at a large relay |
| 100 ms into a request | It said "busy" ten times a second, on each stream | Up to 1,800 |
| 250 ms late, or left out of a block | Its envelopes were copied | 2.1 sendings of each row at full size |
| Late with blocks | Envelopes left twice as often | Signatures, at every node |
| Full | Each client polled it, by two different rules for quiet and busy members | About four messages a second from each client, to each relay |

## What replaced it

- **A relay is judged against the others.** Lateness that three-quarters of the pool share counts against none. Faulty relays are too few to raise that.
- **The network is crowded** while that is so, or two blocks in a row have overrun by both their own times and the client's clock. The client then makes no extra pings, gathers for longer, ignores `Via`, and allows a block more.
- **One rule for room,** for each member: a relay that has refused gets only questions, and one relay is asked at a time. It took the place of five fields of a link.
- **A node says "busy" at most 50 times a second,** over all streams, after a burst.

We argued against credit that a relay grants and reserves. A refusal comes before any signature is checked, so a stranger could reserve all the room. And a desk that stands in line at 16 relays wastes 15 grants.
So some envelopes are still refused, when several desks are told of the same room: about one for each relay and block, from a member with a backlog.

Twelve relays on two cores of a busy Xeon VM, and 180 clients on three others:

| Offered a second | Settled, `13152dee` | Now |
|---|---|---|
| 6,000 | About 3,000, in a run of 20 s from a cold start | All. The p99 was under 4 s on a ramp, and 8,000 gave 10 s |
| Then 12,000 for a minute: the worst and best 10 s | 2,100 and 6,100 | 6,100 and 12,000; in a second run 8,900 and 13,700 |
| The API's part of a node in that minute | 55% | 24% |
| 22,000 from a cold start, after the first 10 s | 4,000 | About 9,500 |

The new figures for 12,000 are the report's. By the times of the receipts, as the old are, the worst 10 s were 4,400 and 6,900: blocks then take up to 5 s, so a stretch may have only one.
The second and later runs also had that day's cheaper execution. We did not time the four rules apart. To ask for room by an envelope's load, and not its bytes, took the last row from about 8,000 to 9,500: relays had said yes, and then refused.
After a stall of 16 s at 9,000 a second, with all on five cores, the backlog was gone in 8 s, against about 15. Those are single runs, and neither collapsed.

## The tail at 50,000 a second

We had guessed that desks waited for slow relays' receipts, and then that tiny envelopes crowded out the large ones. The traces showed neither.

| Found | Change |
|---|---|
| The busiest member's rows were taken within 1.8 s, and then waited up to 24 s in their lanes. A full block gave every lane the same, so its 16 deep ones lost to fresh batches again and again | Half of a full block goes to the oldest batches. By age alone, a flood would delay everyone. In the next run that wait was 8.4 s, with quicker nodes too |
| 85% of its envelopes held under 16 rows, which the bench had sent `Via` another relay because they share a ref | Those join the rest while the network is crowded |
| Then one reused ref took 1,023 sound rows to another relay twice a second, for as long as its history took to read: 11 copies of each row | Up to a sixteenth of a large envelope is signed again by itself. More would let a liar have everything signed twice |
| It waited 150 ms in most blocks for a near relay that always lagged | It waits only for one that has kept up |
| Three pages from a slow relay made it give the next one a whole second | That doubles once for each relay asked, and not for each page |

Only tests have checked the last three. Reading still adds 0.1 to 0.8 s for a member with 30,000 rows in a block.
One peak day's p99 of 4.4 s came from a desks' machine that lost 30% of its time to its host, and stood still for 0.6 s. There, a fifth of the time spent allocating went to a queue of 64 KB for each call of a dead relay, which now has 4.

With the largest 30% away, four retries of forgotten refs waited 11 to 14 s. Two members' pools seem to have had no archive, and each read of the history first asked relays with a third of stake for the newest height, which can take 10 s if too few are left.
An inquiry now goes by the height that the client has verified. A test shows 1 s of that wait on four nodes. That it was the whole cause at full size is only inferred.

## A busy client's processor time

One client sent 40,000 rows a second to four validators, with half of DvP matched. The builds ran in turn, on a busy Xeon VM.

| µs a row | `13152dee` | Now |
|---|---|---|
| The client and its HTTP/2 | 13.9, 12.2, 13.2 | 11.5, 10.2, 11.7 |
| The collector, for the bench's garbage too | 2.3, 2.8, 2.5 | 2.8, 2.4, 3.0 |

So it meets the target of 12 only without the collector. Three clients that share 20,000 took 13.3, before their drafts lay together. The floor is 3, and the door took 4.9.
What is left is mostly misses of the cache: an `Instruction` has about 750 bytes, and a `Receipt` 900. Drafts and receipts now lie side by side, and a page is matched in one pass. Each of those alone was within the noise.
