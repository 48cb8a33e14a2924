# The door: from a desk to a relay, and back

**The problem.** At `6bec8f30` the nodes that took a transfer in spent 63 µs on it between them, and a busy client 38. Each kept an entry for every instruction, parsed it many times, and sent or climbed a path of 588 bytes for it. A window of 2,048 held a client to 6,200 a second for each relay.

All figures below are single runs of real processes on five cores of a Xeon VM whose other cores were full. Like runs differed by up to 40%. Unless a row says otherwise there were four validators, and half of DvP was matched, so a row is 1.25 instructions and 1.5 receipts.
*The door* is all samples in the API and net/http, over all ledger nodes.

Receipts now come from [tails](tails.md), which has the newer figures, and outdates the timetable and the copies of open trades below.

## Where it stood

| µs a row, at 20,000 a second | `6bec8f30` | Now | Target |
|---|---|---|---|
| The door, 3 busy members | not measured | 15.5 | 12 |
| The door, 12 members | not measured | 21 | |
| The door, 180 even members in one client, all DvP cosigned | 58, with packing | 37 | |
| The client, 3 busy members, without and with the collector | not measured | 20 and 26 | 12 |
| The whole bench, 180 even members in one client, all DvP cosigned | 41 | 43 | |

**Both targets are missed on this machine,** where a node of a Merkle tree took about 0.5 µs and a signature 30.
The floor for a client is about 2.5 hashes to seal a row and 3 to verify it, which is 3 µs here. For the door it is the same 2.5 hashes and a parse at each of two relays, about 4 µs.

What is between: the client allocates 2.1 KB an instruction, of which 640 bytes are the `Receipt`. At the door, opening envelopes takes 5.5 µs, matching outcomes 4.2 (before the table below), retries 1.4, and sending and the network 2.5. The first relay's opening spares it the same work on the batch.
In the last rows nearly each cosigned trade has a signature of its own, since envelopes are small and a shared client no longer signs across senders. That case is no better for the desk than before.

| `tidewater`, 4 nodes on 3 cores and the command on 2 | `6bec8f30` | Now |
|---|---|---|
| `submit`, 10 rows, five runs | 0.9 to 1.8 s | 0.9 to 1.6 s |
| 100,000 rows | 16.0 and 16.0 s, with 6 s of CPU | 2.8 to 4.1 s in four runs, with 2.6 s |
| The same file again | 3.4 s | 2.4 s |
| With `--receipts` | 16.3 s | 12.5 s, and 8.3 once a line was no longer parsed back to name it |
| `verify` of those | 71 s | 74 s, and 21 once each was parsed once, and a regular expression could skip to backslashes |

## Decisions

**One proof for many outcomes, in the flat tree.** A subtree for each envelope was planned. But it would hold strangers' trades that the envelope unblocked, and not the endings of sides that were sent first. A proof of any set of leaves covers both, and shrinks to one path where leaves lie together. A receipt's own path is put together only when it is asked for.

**Outcomes are matched by sender and ref, not by envelope.** Open trades need that anyway, and so does an instruction that settles from another envelope. A ref is used once, so its first leaf ends all its watches, which removed the index by terms. A chained table replaced the map; its gain was not measured by itself.

**The timetable stays, in place of gathering for 100 ms** (computed, not run). Ten envelopes a second from 180 members are four times the messages and senders' signatures, and gain no time, since they would wait for the block at a relay. A member with nothing outstanding sends after 4 ms, and a full envelope at once.

**An instruction that the ledger will refuse rides along.** To refuse its envelope and seal the rest again would let one lying relay have every envelope signed again. Only a faulty key splits an envelope, by cosigner, and only once the pool has rejected it.

## What the profiles found

| Change | By itself |
|---|---|
| Each relay has its own proof of a block, and a client verified them all. Now the first stands in for the rest | 180 clients at 15,000 a second: 44 s of pairings fell to 27, and p99 from 18.6 s to 6.2 (resends also began to name their steps) |
| An empty closing block's proof is not verified | 27 s fell to 12 |
| Retries reopened an old block each time. Now the last 16 readers are kept | It had been 15% of a ledger node. With the row above, p99 fell from 6.2 s to 3.6 |
| Two relays' receipts were verified at once | About 2 µs of 22, which is within the noise |
| Open trades of a dead relay are sent again a few at a time, and a busy relay keeps its own | The night at 1,500 a second: the worst immediate wait fell from 57 s (on other cores) to 15.8, which is still late |

That last change first let one submission at a time through each link, so new matched sides waited up to a minute behind a million old trades. Those that opened in the last 15 s now go first. Only a unit test has checked that.

## Why offering more settled less

With the nodes on two cores, 20,000 a second held with a p99 of 3.5 s, on 1.4 cores. Offered 40,000 for a minute, the worst 10 s settled 15,300.
We counted the client's reasons at 45,000 for 24 s. For 1.35 million instructions it sent about 2 million further copies to relays that were only slow, besides those that were refused. With no spares and more patience after a backlog, 19,300 answers a second became 23,000, and the worst wait fell from 44 s to 35. The minute was not run again.

The peak day then collapsed on the standard deployment, with twice the load in distinct batches. One cause was here. A copy that arrives before the first relay's batch is batched again. The client's estimate of replication took no sample from a copy that had failed over, so it never learnt that the whole network was slow.

| In the client's model, batches spread in | 1 s | 1.8 s | 3 s | 6 s |
|---|---|---|---|---|
| Times that an envelope was batched, before | 2.0 | 3.7 | 5.9 | 10.0 |
| Sampling those copies, backing off, and no spares when slow | 1.3 | 1.3 | 2.5 | 7.6 |
| Also letting three slow relays raise the bound, with the model's relays counted as heard | 1.1 | 1.1 | 1.9 | 1.9 |

A first try believed any slow sample at once. One mute relay could then make the client patient, and its worst wait rose from 4.5 s to 6.5.

## Not done

- **Fewer copies of open trades.** Each goes to one more relay a second, which we estimate doubles the door's work on a large network. To begin later would let two liars hold an ending back for nearly 10 s.
- **Sparing a spare copy its hashing,** for about 1.3 µs a row.
- With 12 relays and 90 clients at 3,000 a second, the API was 30% of a ledger node, and two-thirds of that was for messages and not rows.
- **50,000 a second was not held.** One validator and 180 clients shared six cores. They answered about 45,000 a second at best, and under 20,000 after 40 s. Reading old blocks for retries took 28% of the node, since each opening hashes a whole record, and the readers' cache is too small at that rate.
- For 10 s after its own backlog, a busy member gives a relay that replicates nothing 5 s, and not 0.7.
- In the run at 50,000, of 6 million rows, the bench reached 9.6 GB, with 3.2 million unanswered. A run that keeps up was not measured.
