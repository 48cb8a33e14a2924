# Links and batches

## A healed partition must heal at once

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

## When to cut a batch

A transfer's wait depends only on which block it makes. Cutting more often would cost every validator a
wake-up for each batch, so batchers cut every 250 ms and aim one cut at the next proposer, from measured
round trips, with one more 70 ms earlier in case that is late. That makes about 73 batches a block.

`go test -run '^$' -bench TwoThousand -benchtime 1x ./internal/validator/mempool` runs the real rules for 2,000 validators
with Solana-like stake at 3,000 transfers/s, in three regions. Time is simulated, with no limit on CPU or
bandwidth, and a stand-in makes a block every 2 s without fail: so these figures show what spreading adds, not
what a desk waits. In mid-run 30% of stake pauses. One run each:

| Paused | Submission to proposal, p99 / worst | Worst time to a batch | Most copies received | Busiest sender |
|---|---|---|---|---|
| Nobody | 2,147 / 2,265 ms | 416 ms | 1.00 | 14.3 MB/s |
| The largest | 2,160 / 2,515 ms | 853 ms | 1.02 | 19.5 MB/s |
| Most of a region | 2,172 / 2,455 ms | 990 ms | 1.01 | 15.1 MB/s |
| The batchers and those next in line | 2,308 / 2,604 ms | 1,233 ms | 1.00 | 22.5 MB/s |

In the last row the busiest sender is a relay that became a batcher while it fed 36 leaves. At first leaves
avoided only the 8 batchers as feeds, which gave 12.7, 15.0, 20.1 and 22.5 MB/s for the four rows. Avoiding
the first 24 relays gave 14.2, 15.6, 16.1 and 22.5: better when a region goes, a little worse when all is
well. We kept it. (The table is from later, when uplinks came to be drawn from bands of stake.) If 25 MB/s
is ever passed, the next step is for a relay that starts to batch to shed its leaves.

## Overload must not feed itself

A fixed deadline for resending would turn a slow network into a flooded one, so the deadline follows the
measured time to a batch. We ran 8 relays and 8 leaves in one process, on real links with a 20 ms delay and
real signatures (one for each transfer), for 10 s, submitting every transfer at two relays. One run each,
on a machine that was busy with other work:

| Transfers/s | Cores allowed | Time to a batch, median / worst | Extra copies in blocks |
|---|---|---|---|
| 3,000 | 12 | 178 / 309 ms | 0.05% |
| 50,000 | 12 | 252 / 546 ms | 1.1% |
| 50,000 | 5, of the 8.3 needed | 5.0 / 10.0 s | 17% |

Signature checks were 68% of the profile at 50,000/s. Starved, it slowed down without collapsing.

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
[Run again](../docs/performance/one-machine.md#against-the-baseline-in-an-outage) at e980202, 200 validators with 30% paused answered every row in three runs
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

## What failed

A relay that batches its own submissions asked the first three relays that it didn't suspect to confirm
the batch. With 24 relays paused those were paused too, and the submitter heard after 1.8 s, by gossip. It
now asks random relays, and asks again (`TestNoTransferAtALiveRelayNoticesAnOutage`).
