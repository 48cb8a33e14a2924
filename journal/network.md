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

`go test -run '^$' -bench TwoThousand -benchtime 1x ./internal/batch` runs the real rules for 2,000 validators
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

## What failed

A relay that batches its own submissions asked the first three relays that it didn't suspect to confirm
the batch. With 24 relays paused those were paused too, and the submitter heard after 1.8 s, by gossip. It
now asks random relays, and asks again (`TestBatchersFailTogether`).
