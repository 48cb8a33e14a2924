# Where a transfer's wait goes

*Superseded by [closing-block](closing-block.md) and [batchers](batchers.md): the later block now comes at once, and only relays propose.*

A receipt needs a later block. A transfer that just misses a block waits one interval for the next and another for the one
after, so with 2 s blocks the slowest wait **4 s, plus the time from the desk to the proposer, plus the time to decide a height**.
Only those two terms, and what an outage adds to them, are ours to shrink.

We measured both on 2,000 validators, against the time in each block's header. The first run (`a527ea4`) had:

| | Healthy | The largest 30% away |
|---|---|---|
| A transfer could miss a block that opened this much later | up to 400 ms | up to 450 ms |
| From opening until the median validator has it attested | 381 ms | 537 ms |
| p99 | 4.7 to 4.8 s | 4.9 s |

## From the desk to the proposer

It should take two trips, 160 ms at most. But a third of proposers are leaves, two trips from a batcher, and a hash could send
a transfer across the world and back. In `ec15e58`, a leaf that is about to propose hears from the batchers directly, and in
the last moments before an opening an entry node uses only batchers near enough to make it. The share of transfers that missed
a block, over three desks:

| Submitted before the opening | 100–150 ms | 150–200 | 200–250 | 250–300 | 300–350 |
|---|---|---|---|---|---|
| Before | 60–95% | 44–74% | 38–50% | 24–38% | 10–29% |
| After | 0–21% | 0–2% | 0 | 0 | 0 |

We expected it to cost 5% more bytes, since a desk's two copies could now meet different batchers. On busier machines it cost 17%,
and one outage got worse than the baseline: p99 6.2 s against 5.4. So the client now gives its first copy a head start (`e980202`).
The extra bytes went (497 KB/s received to 424, as in the baseline), and that outage's p99 fell to 5.1 s.
`docs/performance.md` at `c1b0bfa` has the alternating runs against `baseline`.

## Deciding a height

Four trips of up to 80 ms: propose, validate, ratify, seal.

- **Twelve collectors instead of four**, so that every region has one. We expected 100 ms and got 10 (381 to 371 ms, one run
  each, which is within the noise), for more traffic. We kept four.
- **Uplinks in the leaf's own region.** With 30% away a quorum needs nine-tenths of the leaves' stake, and one leaf in five had no
  relay nearby. Kept, because it is nearly free, but we have not been able to separate its effect from the noise.
- **A proposer whose connection breaks fails at once.** The one slow height in the first run, 0.9 s late, came when validators were
  killed just before it opened.
- **Ratifying without waiting for the committee** would save a trip. Not built: any candidate that the committee then refused
  would keep its voters from sealing a higher iteration, which hands attackers the thing that they work hardest for.

## What we left alone

An empty block straight after each full one would cut the wait by about 1.5 s and keep "a block of transfers every 2 s" true to
the letter. It costs as many votes as 1 s blocks, which are faster still. So it is only a way of hiding the block interval, and the
interval stays a plain parameter in the genesis.
