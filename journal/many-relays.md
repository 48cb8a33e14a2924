# When hundreds return together

**The problem.** The workload `tail-stampede` has a steep stake table with a long, flat tail. The largest relay holds 8.9% of stake, the largest 100 hold 67%, and it takes 343 more to reach the relays' 75%. The workload kills 1,600 validators,
and later starts them all at once, in a burst. `blackout` and `blackouts` cut the power of everything, and bring back only 70%. On small machines all three have broken the promise of 10 s.

**Where it stands.** Nothing since `9b37551` has run on the 122 machines. [On 15 of them](performance.md#on-15-small-vms), with over twice as many relays to a core, `tail-stampede` still broke the promise. [In the simulator](#the-workloads-in-the-simulator) the first two now have no late row. **`blackouts` still has some, and returns are slower than our targets.**

## What is dear

We had expected signatures and execution. But the VMs pass every packet through a tunnel, which runs on the same two cores and at a higher priority.
A message costs each end about 200 µs with its acknowledgement, and a megabyte about 50 ms. So a machine is full at about 4,000 messages a second, or at 12 MB.

Nearly every duty was drawn by stake: uplinks, collectors, desks' pools and sources of batches. The anchors are the largest relays too. So the largest relay served 600 leaves, was a collector in a third of the heights, and sent 12 MB a second to those who returned.
Its validator got 0.14 core, with five threads waiting. And with 30% of stake away, no quorum can do without it.

## On real machines, with 443 relays

`62eb38a` collapsed before the first fault. Most of these runs played 70 s of `tail-stampede`: the kill, 26 s of absence, the return and its burst of 8,000 transfers a second. Each is one run, of a build that also logged its messages.

| Step by step | With no fault | The return |
|---|---|---|
| Order first, forwarders, signing in groups (the whole workload) | 10.4 s | No block for 98 s, and 26% of the rows never answered |
| [Duties by capped stake](anchors.md#on-real-machines), wider bundles, and 16 first dials at a time | not comparable, since it began in a burst | 32% never answered |
| Collectors for each round, repeats that back off, and returning nodes at a lower priority | 13.0 s | 22% never answered |
| [Timeouts that stretch](overload.md#timeouts-that-made-work) on a validator that is short of cores | 7.6 s | All answered, in 43 s at worst |
| Timeouts that grow with the relays, less served by each, 8 dials at a time, no mesh before a ledger node has caught up, and no forwarding by those who return | 3.8 s | 29.6 s |
| Batches' duties by capped stake, dearer answers, and a window of 5 s (`9b37551`) | 3.8 s | 39.8 s |

We changed several things in each step, because a run takes three minutes of 256 cores. So we can't say what each gave. The last step did not help here, but it mended the drain after the power cut in `blackout`.

For 20 s after the return every machine was 98% busy. Each started 13 validators and 3 ledger nodes, made about 2,500 ends of connections, and caught up three ledgers.
That is about 50 s of a core, on two cores, and nearly all of it was for 343 relays that hold 8% of stake between them.

## Fewer relays, with fewer leaves

| Option | |
|---|---|
| **Beyond 200 relays, add only as many as the promises need** (chosen: `preferred_relays`) | The last 205 relays held under 5% of stake, and were only slack for Check. This table now has 238, of which 96 return. A table that is flat all through gains nothing |
| No full mesh for small relays (not built) | They would vote through uplinks and get batches from a few neighbours. That would bound every node's links on any table, but it is a third role, and the bound on a round would need a new argument |
| **A relay takes only the leaves that its cores can serve** (chosen: [full relays](timers.md#the-rest)) | The largest had 450 leaves, and 800 in an outage. The price is a weaker promise against an attacker, on machines that are too small for their table |

With those two, and fewer introductions after a start, the simulator still had no receipt for 6 s after the return, and a worst wait of 11.7 s.

## What the simulator showed next

All figures from here on are simulated, on the standard deployment at a slowness of 1.5 unless we say otherwise. Each is one run. To keep several in memory we used a build in which simulated ledger nodes share what they
compute alike, and in which their ref indexes have only three different keys. So `tidelab sim play` will give similar figures, and not the same.

**A short stampede** is `tail-stampede` with 10 s of absence, followed by the same return, burst and second power cut. Near the limit small things decide, so trust only large differences.

| Step by step | First receipts after the return | Worst wait |
|---|---|---|
| Before | 7 s | Over 7.7 s when we stopped it. The whole workload had 11.7 s |
| Leaves spread their calls | 3 s | 9.1 s |
| Ledger nodes have a lower priority than validators | 3 s | 6.6 s |
| Those who return have a lower one still | 3 s | 5.2 s |
| The same, on a later commit with other timers in emergency mode | 2 s | 9.7 s |

### Leaves all called the largest relays at once

In the second after the return the largest relay spent 0.73 core on handshakes, about 700 of them. Being full made that worse, since each leaf that it turned away called the next largest. Its votes were soon two seconds behind, and the height went into emergency mode.

| Option | |
|---|---|
| A relay accepts only so many calls a second | It bounds the work at its source. But anyone who can open that many connections could then shut out every honest peer |
| A leaf calls its two largest uplinks only once it votes | We wrote this and dropped it, unmeasured. All the leaves begin to vote together, so it only moves the rush, and it needed a second rule for a leaf whose first uplinks fail |
| **A leaf calls at a random moment, within a time that grows with the relay's leaves** (chosen) | A relay then gets about 100 calls a second, however many start. The price is that a leaf may have fewer uplinks than usual for its first 4 s |

### Votes queued behind ledgers for the cores

Votes wait for no ledger in the protocol, but they did in the kernel: a large relay's validator had the same priority as its own ledger node and its neighbours'. There were then four priorities, of which [two are left](bugs/bug-22-returning-nodes-starved.md).
After a power cut of 900 validators, a backlog was down to 25,000 rows in 9 s with ledger nodes below validators, and in 12 s with them level.

**The price is paid by ledger nodes on the busiest machines,** which fall several heights behind in a backlog, and are slow to return. Check has slack for a few of those.

We also found that a ledger node kept its lowest priority until it was sure of its height, which takes a new block with its nonce. After a power cut, that very block needs its Check. It now comes forward once it has caught up.
Before that, the second backlog of `blackouts` had hardly begun to shrink 20 s after the restart. Afterwards four-fifths of it was gone by then.

### A refused dial held up the rest

A first dial kept one of the eight turns for a second even if it was refused at once. So when 30% of stake stayed away after a power cut, links to the relays that were there took 10 s.
Meanwhile most batches came twice, on request and late through their forwarders. In `blackouts`, next to nothing of a backlog of 140,000 rows had a receipt 12 s after the first restart. With the repair it was gone after about 14 s.
A machine that is switched off refuses nothing, so a dial to it still holds its turn for a second.

We first blamed the forwarders' lists of recent batches, and had a relay ignore those while batches queued for their checks. It then asked for the same batches in other ways, and got as many copies: 750 MB in all against 760. We took that out.

## The workloads, in the simulator

These are on 2,000 validators. We played them as the repairs came in, and not all on one commit. Our targets are no late row, a vote within 6 s of a start, and a ledger node that has caught up within 10 s.

| Workload | Repairs above that it had | Late rows | p99 | Worst | The last vote | The last ledger node |
|---|---|---|---|---|---|---|
| `tag-team` | None | 0 | 3.29 s | 3.75 s | 4.5 s | 7.5 s |
| `cutoff-whales` | None | 0 | 4.52 s | 5.49 s | 4.5 s | **29 s** |
| `tail-stampede`, until 135 s | None | **Some** | | 11.7 s | **Over 15 s** | **Over 25 s** |
| `tail-stampede` | Calls and priorities | 0 | 4.67 s | 6.70 s | **9.0 s** | **Over 35 s** |
| `sleepers` | Calls and priorities | 0 | 3.83 s | 5.08 s | **6.5 s** | **23 s** |
| `blackout` | Calls, priorities and dials | 0 | 40.0 s, with the stall | 43.9 s | 6.0 s | **17 s** |
| `blackouts`, until 92 s of 150 | All | **Some** | | 25.8 s, with the stall | | |
| A short stampede, on machines that are a third slower (slowness 2) | All | 0 | 7.68 s | 8.17 s | **Over 15 s** | **Over 18 s** |

In `blackout` the backlog was gone about 5 s before it was due. In `blackouts` the first was gone 6 s early, but **the second, after a power cut during a change of keys, was not gone 20 s after the restart,** when it was due.
Each pair of heights took about 3 s, and some gave few receipts, while the median machine was under half busy and the slowest were full. We have not found a cure. The run then took 13 GB, and we did not play the third power cut.

Half of the validators vote within 4.5 s of a start, except on the slower machines, where the last group to return took 9 s. The last to vote or to catch up that we traced were all on slow machines that were nearly always busy, where they have the lowest priorities.

## Starving the largest ledger nodes

With a random 30% of stake away, the bench's `starve` holds the largest tenth of the ledger nodes to a tenth of a core. Those hold 22% of stake, and the other ledger nodes that are left hold 30%. Check needs 37%, so every block waits for some of the starved.

| | p99 | Worst | Late rows |
|---|---|---|---|
| Real machines, `9b37551` | 21.7 s | 22.8 s | 72,222 |
| Simulated, as on a bad day (slowness 1.5) | 21.7 s | 23.5 s | 88,738 |
| Simulated, as on a good day (slowness 1), for the first 70 s of 75 | 3.6 s | 4.0 s | 0 |

So a tenth of a core is just about what a ledger node needs. On the bad day the starved keep up for 20 s, with waits under 3.5 s. Then a checkpoint falls due, which is 7 s of work at that speed, and they never make that up.

Can any design do without them? A forged block needs 37% of stake, so 37% must check every block. The only way is to have more ledger nodes, and then the largest tenth of those holds more:

| Ledger nodes hold | They number | The starved hold | The rest that are present hold | The same, if only 20 are starved |
|---|---|---|---|---|
| 75% | 198 | 22% | 30% | 30% |
| 85% | 404 | 33% | 26% | 37% |
| 90% | 569 | 39% | 24% | 41% |
| 100% | 2,000 | 57% | 14% | 48% |

**No share of stake gets there.** Even against just 20 starved nodes it would take over 400 ledger nodes, which is what small machines bore worst. The starved must keep up, so the only remedy is a cheaper ledger node, and its checkpoints first.

## Rules that grow with the number of relays

| Rule | |
|---|---|
| An answer to a request for a batch counted for `relays / 20` times its size | **Removed.** It was meant for the return of 343 relays, where it didn't help. Without it the short stampede took the same course, and so did a power cut with 90 relays |
| Catching up is served at 640 MiB a second in all | **Kept,** without a measurement in its favour. The short stampede did better without it, 5.3 s against 9.7, but its busiest relay sent 23 MB in a height against 20. And the simulator's checkpoints are small, so it can't show the 12 MB a second that the rule was made to stop |
| Timeouts grow beyond 256 relays | **Kept.** With 443 relays a round took its collector just over the 400 ms after which votes go to the anchors, even on an idle chain. Only flat tables have so many now |

## What is left

- **A slow height still makes more work.** If the lowest ticket's block isn't validated within about a timeout, a dozen more are proposed and backed, two may be ratified, and ledger nodes execute both. That is what took the short stampede to 9.7 s.
  Waiting longer would give a faulty ticket that time too.
- **Each of those proposers passes on what its canvass turned up.** In a backlog that is megabytes which nearly all relays have already. We think that it was most of the 880 MB of copies in the worst second of `blackouts`. [It now passes on only what is rare](rationing.md#slow-heights).
- **A ledger node's return is bound by its machine's cores.** It takes about 3 s of a slow core after 33 s away. When one region returns, each of its machines has nearly three to catch up, and sixteen validators besides.
