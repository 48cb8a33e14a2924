# Batches take two hops

**[Lanes](lanes.md) have since replaced much of this.**

**The problem.** A batcher sent every batch to every relay, so what it sent grew with their number. At `62eb38a` the busiest relay sent 18 MB/s with about 230 relays, and 21 MB/s with 443.
With 443 its links timed out and were dialled again, and the network settled 250 transfers a second with no fault at all. Most relays sent next to nothing meanwhile, since desks use only a few.

## The options

| Design | Hops | A batcher's copies | Why not |
|---|---|---|---|
| Directly to all (`62eb38a`) | 1 | one for each relay | It grows with the table |
| Coded shares, one to each relay, which sends it to all | 2 | about 2 | Each cut would cost a packet between every pair of relays, and packets are what small machines are short of. [Built once](network.md#batches-ahead-of-proposals-or-shreds-from-the-proposer) for another purpose, and not again |
| Desks spread their rows over all relays | 1 | one for each relay, of fewer rows | Every batcher's cuts cost every relay a packet, so this too trades bytes for packets. Only argued |
| **About twelve forwarders, each for a group within one region** | 2 | about 17 | |

The second hop stays in a region, so it adds little time, and the next proposer is still sent each batch directly. [The description](../docs/specification/network.md#forwarders) has the rules.

## What it gained

These are from the mempool's own model of a network, in which one relay takes 600 transfers a second for 20 s. That is what the Go client gives a relay before it starts on another.
A transfer is 99 bytes there, and about 130 on real processes. The first row is the same code with `minGroup` raised so that no groups form.

| What the batcher sends, MB/s | 45 relays | 230 | 440 |
|---|---|---|---|
| Directly | 2.7 | 14.0 | 26.9 |
| Through forwarders | 0.96 | 1.03 | 1.04 |

The mean over all relays is 0.06 MB/s in all six, so nothing is sent twice. `TestWhatTheBusiestRelaySendsDoesNotGrowWithTheirNumber` holds the design to this.

On real processes at 3,000 transfers a second, with 150 ledger nodes that were short of cores and settled about half of that, the busiest sent 0.75 MB/s.

When two relays in five freeze at once, the model's blocks are held after 80 to 260 ms at first, and after 80 ms from then on. Forwarders that acknowledge and pass nothing on make that 580 ms.

## What still grows

**A forwarder's turn is a burst.** For one block it sends a batcher's rows to a twelfth of the relays. It then rests for as many blocks as its group has members, so its mean doesn't grow, but its peak does.
In the simulator, with 2,000 validators at 3,000 transfers a second, the most that any relay sent in one height was 5.6 MB with about 200 relays and 9.6 MB with 443. The mean was 0.4 MB/s in both.
[The rule for bandwidth](../docs/operating.md#hardware) allows for that. Changing forwarders at every cut should level it, but a batcher would have to keep pinging all its relays, and we haven't tried it.

## What we had wrong

- **That a missing batch is a lost one.** A relay that is short of cores reads a block before the batches that came just ahead of it, and asked for them all again. It now waits in proportion to how slow it has lately been.
- **That desks should go wherever least is waiting.** The client chose relays by what they had yet to spread. Relays that cut less often had more, so the client used more relays, which made each cut less often still. It now goes by its own rate.
