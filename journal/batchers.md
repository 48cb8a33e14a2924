# Every relay batches for its own desks

*Partly superseded by [forwarders](forwarders.md): a batcher no longer sends each batch to every relay itself.*

**The problem.** The relay that took an instruction offered it to one of eight batchers, chosen by a hash, so that a desk's two copies met and few batches were made. That
cost a trip between regions, and a failover of its own: pings, spares, shunning, a window, a deadline that followed the load, and a special case for the last moments before a block.
The worst waits of an outage fell on transfers whose batcher had just gone. And eight machines sent everything.

| Option | Trips from the desk's relay to the proposer | Can fail on the way | Batches a second | Who sends the bytes |
|---|---|---|---|---|
| Eight batchers (before) | 2 | the batcher | 36 | 8 relays |
| Offer to two batchers (not built) | 2 | both together | 72 | 8 relays, twice as much |
| Forward to the next proposer, as Solana does ([built once](network.md#batches-ahead-of-proposals-or-shreds-from-the-proposer), with shreds) | 1 | the proposer | 4 | one relay: 90 MB/s at 3,000 a second, unless it codes them |
| Every relay batches, every 250 ms (not run) | 1 | nothing | up to 800 | the relays that desks use |
| Every relay batches, less often the more do (kept) | 1 | nothing | 50 to 360 | the relays that desks use |

What made the last possible is that desks no longer send two copies at once: the second follows when the first has spread, and costs nothing. And a transfer's wait depends only on which block
it makes, so one cut in an interval would do. The others keep the last batches small, and tell a desk soon that its relay works.

**At full size, simulated.** `go test -run '^$' -bench TwoHundred -benchtime 1x ./internal/ledgernode/mempool` runs 200 real pools in three regions under a stand-in for consensus. Each checks an
instruction in 22 µs and can send 125 MB/s. Its instructions have one signature, so real bytes are half as many again. The wait is until a quorum holds the block, which is at least 80 ms after its proposal.

| Transfers a second | Relays with desks | p99 / worst, ms | Batches in a block | Messages a second, each relay | Busiest sender, MB/s |
|---|---|---|---|---|---|
| 3,000 | 12 | 2,146 / 2,200 | 116 | 61 | 5.0 |
| 3,000 | 200 | 2,161 / 2,213 | 723 | 443 | 0.3 |
| 15,000 | 12 | 2,162 / 2,218 | 127 | 66 | 24.6 |
| 15,000 | 36 | 2,150 / 2,206 | 351 | 190 | 8.3 |

With eight batchers the like of this gave 2,147 / 2,265 ms *to the proposal*, and 2,308 / 2,604 when the batchers were paused. Now a transfer at a relay that stays up doesn't notice an outage.

**On real processes,** on one shared 32-core machine with three regions, at 3,000 transfers a second unless it says otherwise. The old figures have no closing block, which is worth about 2 s, so only their cost compares.

| | Relays | p99 / worst, s | A relay's cores (busiest) |
|---|---|---|---|
| Healthy, at `c1b0bfa`, two runs | 32 | 4.36 / 4.49, 4.38 / 4.51 | 0.167 (0.232), 0.163 (0.231) |
| Healthy, now, in turn with those | 32 | 2.48 / 2.61, 2.50 / 2.63 | 0.145 (0.179), 0.142 (0.180) |
| A region cut off silently, 300 ms before a block | 16 | 2.41 / 2.82 | |
| The largest 30% killed, likewise | 16 | 2.53 / 2.60 | |
| Those with roles paused, likewise | 16 | 2.63 / 2.90 | |
| 500 ms blocks: that cut; that kill | 16 | 1.11 / 1.95; 1.50 / 1.79 | 0.18; 0.24 |
| 15,000 a second for 3 minutes | 8 | 2.47 / 2.77 | 0.59 |
| 30,000 a second for 1 minute | 8 | 2.54 / 2.76 | 1.12 |

**The price.** When every relay has desks, each handles about 440 small messages a second in each direction, and a block lists 720 batches. Before, a relay sent about 520 a second to its leaves.
We have not measured that case on real processes. And nothing but the desk's client spreads the sending: one relay that took all of 15,000 a second would have to send 450 MB/s.

**What we had wrong.** We dropped the old background gossip, reckoning that a batch either reaches everyone or is sent again by its desk. But a batcher that is killed reaches some. If one of those was the
desk's second relay, it took the batch for delivered, and the transfers missed two blocks: 4.7 s in the kill above, and 4.6 s in the pause. A relay that relies on another's batch now lists it to the proposer.

## Batches that only the proposer has

Narwhal has a quorum sign for each batch before anyone may name it. That would cost a round trip on every transfer's way, and 130 signatures for every batch. Asking a few witnesses instead
costs the same round trip, and an attacker is often among them. We let the proposer name what it has, and made the fetch cheap instead: each batch has a hub, which passes it on.
In `TestABlockShownToItsProposerAloneIsSpreadByMany`, with 30% of 60 relays silent, all had the block in 1.4 s, and the proposer sent 9 copies instead of 41.

The old fetch had hedges, credits to damp the hedges, and rivals against the abuse of credits. Most of that served leaves that read slowly. What is left is one timer for a block, which answers put off for 2 s at most.
Attackers later used that timer, and chose their own hubs: see [attacks](attacks.md#attacks-on-ordering-apart-from-checking).
