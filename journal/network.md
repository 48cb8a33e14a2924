# Links and batches

## A healed partition must heal at once

*Partly superseded by [starts](starts.md#links): the timeout also ended links to slow peers, and is now only for older kernels.*

TCP doubles its wait at each retransmission, so a link stays silent after a partition has ended. We
dropped every packet with nftables in a network namespace, sent a message every 20 ms, and timed the first
new one to arrive after the heal. One run each:

| Partition, s | 1.0 | 1.8 | 4.2 | 8.5 | 15.3 | 30.7 |
|---|---|---|---|---|---|---|
| Plain TCP | 0.46 | 1.30 | 2.43 | 4.59 | 11.1 | 23.6 |
| `TCP_USER_TIMEOUT` of 2 s, and dialling again | 0.42 | 0.42 | 0.19 | 0.92 | 0.09 | 0.73 |

We kept the timeout. The price is that a network with round trips near 2 s won't work.

Keeping links to 600 dead peers costs 0.01 core when packets vanish and 0.06 when connections are refused.
We had guessed that refusals would be the cheap case. A relay keeps about 125 links and a leaf 4, so we left it.
One end of a link costs 0.48 ms of CPU to set up and 21 KB when idle, or 59 KB once it has carried bulk,
because crypto/tls keeps its read buffer. Write buffers are borrowed, so they add nothing.

## Batches

[batchers.md](batchers.md) says who makes them, and when. The comparison below is from before that, when eight relays made all the batches and leaves received them too.

## Batches ahead of proposals, or shreds from the proposer

Batches were chosen on paper, so we built the rival inside the node: `internal/rotor`, commit f30b060, after Solana's
Rotor. An instruction goes to the next three proposers. The first streams a slice every 250 ms, coded into one shred for
each of up to 64 relays; each relay sends its shred to every validator; any half rebuilds the slice; the rest is fetched.
We favoured it. A later proposer takes over after 600 ms, a block may name a dead proposer's slices, and it has no
signatures or Merkle paths on shreds, no limits for each peer, and only the crudest test for censorship.

    tidewater workload --out W --validators 100 --duration 45s --fault-at 15s --scenario absence --means kill
    TIDEWATER_SPREADING=rotor tidewater bench --workload W --out O    # and without the variable

Both at f30b060, on 32 AMD EPYC cores: 3,000 transfers/s, 100,000 accounts, three regions, three runs each, alternately.
A kill takes the largest validators that hold 30% of stake, and a pause as much with `--victims roles`. The first three
rows ran side by side, and so did the last two; the fourth is `--parameter minimum_relays=64`, which gives a leaf as many
shreds as it would get among 2,000. Figures are medians, but the worst wait is that of all three runs. In an outage, waits
are from 10 s before it to 30 s after. No run had a violation.

| Validators (relays) | Design | p99 (range), s | Worst, s | Cores, relay / leaf | Bytes received per transfer | Busiest sender, MB/s |
|---|---|---|---|---|---|---|
| 100 (8), healthy | batches | 4.52 (4.48–4.56) | 4.81 | 0.31 / 0.032 | 141 | 9.8 |
| | shreds | 4.42 (4.41–4.44) | 4.58 | 0.24 / 0.029 | 284 | 10.8 |
| 100 (8), killed | batches | 4.62 (4.56–4.73) | 5.10 | 0.32 / 0.032 | 140 | 7.3 |
| | shreds | 4.56 (4.54–4.60) | 4.73 | 0.24 / 0.031 | 245 | 10.3 |
| 100 (8), paused | batches | 4.65 (4.61–4.72) | 5.14 | 0.32 / 0.033 | 141 | 8.8 |
| | shreds | 4.63 (4.60–4.92) | 5.57 | 0.25 / 0.032 | 232 | 10.6 |
| 100 (64), healthy | batches | 4.49 (4.47–4.50) | 4.75 | 0.17 / 0.032 | 143 | 3.5 |
| | shreds | 4.41 (4.41–4.43) | 4.56 | 0.14 / 0.041 | 288 | 1.7 |
| 200 (13), killed | batches | 4.82 (4.77–**20.7**) | **23.0** | 0.29 / 0.037 | 144 | 12.1 |
| | shreds | 4.76 (4.72–5.23) | 5.53 | 0.23 / 0.034 | 229 | 12.5 |
| 200 (13), paused | batches | 5.38 (5.25–**30.1**) | **no answer** | 0.30 / 0.037 | 151 | 15.3 |
| | shreds | 5.17 (5.01–5.62) | 6.08 | 0.21 / 0.034 | 224 | 12.6 |

**Shreds did not lose on the wait, even when proposers dropped.** Their median p99 is 0.02 to 0.2 s lower in every row,
though in outages the ranges overlap. Their relays use 15 to 30% less CPU, probably because signatures are checked a slice
at a time and not an offer at a time, which owes nothing to coding.

**Batches collapsed once.** In the first round at 200, with 400 validators on the machine, both networks fell behind, every
validator received about twice the usual bytes, and 600 rows got no answer. Shreds never did, though they never ran first on a fresh
machine. It looks like the overload of relays that d02499b has since addressed, but we have not shown that.
[Run again](measurements.md#against-the-baseline-in-an-outage) at e980202, 200 validators with 30% paused answered every row in three runs
(p99 4.60 to 4.63 s, worst 4.88 s); but they had the machine to themselves, and there the baseline didn't collapse either, so that proves no cure.

**At 2,000 validators (arithmetic, not measured),** from the 417 and 842 KB/s that a leaf received in the fourth row, with 130 relays:

| | Batches | Shreds |
|---|---|---|
| All validators send | 0.83 GB/s | 1.7 GB/s |
| A relay sends | 6.0 MB/s to its 14 leaves; a batcher 6.7 more | 26 MB/s from each of 64 (13 if all took turns) |
| Messages a second to pass contents on, for a relay | about 520 | 8,000 or more |
| Links of a relay / of a leaf | about 190 / 4 | 1,999 / 64 |

**We kept batches, and removed the rival.** Shreds are a little quicker at the sizes that we measured. At the size that matters they would
cost twice the bandwidth, ten times the links at a relay, and about a quarter more CPU on the 1,870 leaves, before any defence
against a lying relay. We have not run them at that size.
