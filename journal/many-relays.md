# When there are 443 relays

**The problem.** The workload `tail-stampede` has a long, flat tail of stake. The largest 100 validators hold 67% of it, and it takes 343 more to reach the relays' 75%. It kills 1,600 validators, those 343 among them, and later starts them all at once.
On 122 two-core machines, `62eb38a` collapsed before the first fault. **That is mended, but the return still breaks the promise of 10 s.** This entry says how far we got.

Most runs here played 70 s of that workload: the kill, 26 s of absence, the return and its burst of 8,000 transfers a second. Each is one run, of a build that also logged its messages.

## What is dear

We had expected signatures and execution. But the VMs pass every packet through a tunnel, which runs on the same two cores and at a higher priority.
A message costs each end about 200 µs with its acknowledgement, and a megabyte about 50 ms. So a machine is full at about 4,000 messages a second, or at 12 MB.

Nearly every duty was drawn by stake: uplinks, collectors, desks' pools and sources of batches. The anchors are the largest relays too. So the largest relay, with 8.9% of stake, served 600 leaves, was a collector in a third of the heights, and sent 12 MB a second to those who returned.
Its validator got 0.14 core, with five threads waiting. And with 30% of stake away, no quorum can do without it.

## What we tried

| Step by step | With no fault | The return |
|---|---|---|
| Order first, forwarders, signing in groups (the whole workload) | 10.4 s | No block for 98 s, and 26% of the rows never answered |
| [Duties by capped stake](anchors.md#on-real-machines), wider bundles, and 16 first dials at a time | not comparable, since it began in a burst | 32% never answered |
| Collectors for each round, repeats that back off, and returning nodes at a lower priority | 13.0 s | 22% never answered |
| [Timeouts that stretch](overload.md#timeouts-that-made-work) on a validator that is short of cores | 7.6 s | All answered, in 43 s at worst |
| **Timeouts that grow with the relays,** less served by each, 8 dials at a time, no mesh before a ledger node has caught up, and no forwarding by those who return | 3.8 s | 29.6 s |
| **Batches' duties by capped stake, dearer answers, and a window of 5 s** | 3.8 s | 39.8 s |

We changed several things in each step, because a run takes three minutes of 256 cores. So we can't say what each gave. The last step did not help here. We kept it because it mended the drain after a full power cut in `blackout`,
where the busiest batchers were the largest relays and the window held blocks to a fifth of their size.

- **Timeouts that grow with the relays** made the healthy network healthy. With 443 relays a round took its collector just over the 400 ms after which votes go to the anchors. That saturated the anchors, which are also the voters that every quorum needs, so the next round was slow too.
  This happened on an idle chain. The price is that the [bound on a transfer's wait](anchors.md#the-longest-wait) is under 10 s only for up to 256 relays.
- **A lower priority for those who return** does less than we hoped. It keeps their own threads out of the way, but the tunnel carries their packets at its own priority, and those who stayed do half of each handshake.
  It did help `tag-team`, where only 59 relays return.

## What is left

For 20 s after the return every machine is 98% busy, and a pair of heights takes 8 to 14 s. Each machine starts 13 validators and 3 ledger nodes, makes about 2,500 ends of connections, and catches up three ledgers.
That is about 50 s of a core, on two cores. Nearly all of it is for 343 relays that hold 8% of stake between them. We see two ways on, and have built neither.

- **Fewer relays.** The last 8% of stake is there as slack, so that Check needs only some of the ledger nodes. Beyond 256 relays we could stop at the 70.4% that the promises need, which is about 240 relays here.
  That would mend tables like this one, but not one that is flat all through.
- **No full mesh for small relays.** A small relay is hardly ever a proposer or a collector. It could vote through uplinks as a leaf does, and get its batches from a few neighbours. That would bound every node's links, whatever the table.
