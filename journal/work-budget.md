# Trouble must make no more work (bugs 244, 245, 78)

**The problem.** On a steep table of 2,000 validators, the simulator collapsed when the largest 30% of stake was lost before a burst. Every certificate then needs a few large relays, and stake also makes those the anchors, the usual collectors and everyone's uplinks.
A late Check brought rivals, appeals and repeats. At their third repeat all leaves insisted at those same relays, whose ledger nodes got what was left of two cores. The median machine was a third busy.

All figures here are simulated, one run each, with three clients. The case is seconds 146 to 170 of `tail-stampede`, with 238 relays.

| | Seed 1, slowness 1.8 | Seed 2, slowness 2.2 | The busiest validator, each second |
|---|---|---|---|
| Before | collapse | collapse | |
| Recall, paced rivals, one beat, no candidate shown twice, one uplink for each repeat | 3,329 rows late | 24,194 late | 1,000 packets and 1.2 to 1.6 MB in, 0.40 to 0.44 core |
| **And full relays spared, substitutes, and a proposer that collects late** | none late, worst 7.7 s | none late, worst 9.5 s | 500 to 700 packets and 0.4 to 0.6 MB in, 0.28 core |

Each run takes seven minutes, so the rules of one row were not measured apart. At 2.2 the slowest needed machine is still full, now with executing.

Two new seeds, on a later build with 256 relays: at 1.8 no row was late, and the worst wait was 9.1 s. **At 2.2, 16,133 rows were late,** and a pair of heights took 7 s. So 244 stays open.

## The rules

**Who decides that a leaf comes back.** A leaf can't tell uplinks that drop its votes (78) from a slow height (244).

| Option | Why not, or why |
|---|---|
| Nobody insists | Mends 244, and reopens 78 |
| A relay takes twice its places at most | In the prototype, over 16 s at a slowness of 2.2 |
| **The full relay calls back the leaves whose votes it lacks** | Chosen. It is an anchor, so it has the tally. One that is merely behind lacks the relays' votes too, and calls nobody |

**One beat.** The prototype held each link's repairs for up to `W`, which added `W` to the bound on a round, and had anchors ask only 16 relays, which made the bound a matter of chance. We kept the bound instead. Beats are `W/2` apart and send early, never late. A relay owes an anchor its votes or the certificate, and not both.
The price: if its appeal is lost and it then gets the certificate, the anchor hears of that only when it asks again.

**No candidate twice.** The prototype remembered what had crossed each link. Eight bytes in the Sync do that with no state.

**Paced rivals.** Faulty relays with the two lowest tickets now cost a timeout more, and with the four lowest an empty block.

**Sparing.** We had expected the first row to be enough, as it was in the prototype. It bounds the work, but still aims all of it at the machines that everyone waits for. A full relay is outside the bound's assumptions anyway, so sparing it gives up nothing that was promised.
We thought of ending the sparing whenever a spared relay makes a certificate first. But the relay whose vote comes last always does.

**Uplinks by stake (245).** One more uplink for each doubling makes a capture by chance rare enough. But the test's attacker knows the leaves' secret draws, and could still afford two leaves of eight uplinks. With two more for each doubling it can't. No leaf of either full-size table has over 0.2%.

## The judge

Every simulated run holds each honest validator to a leaky bucket of packets and one of checks. With the rates in [the protocol](../docs/specification/protocol.md#the-budget), the fullest in about 1,000 random seeds and 219 attacks were 8 packets and 22 checks for each peer. The buckets hold 16 and 40.

In 110 attacks on new seeds with the production client (`--validators 40 --stake equal --seed 1000 --seeds 110`), the p99 was 5.6 s and the worst wait 9.4 s. That is too few to close bug 91.

## Leaves hear of a seal after the desks

A seal made every leaf check a certificate in the very moment when the relays on the same machines were making receipts. No leaf needs it before the next block, so relays now pass it on a sixth of an interval later.
Simulated on 2,000 validators with 256 relays at a slowness of 1.8, one run each: the p99 while the holders of roles were paused fell from 4.00 to 3.83 s, and that of a healthy block from 3.18 to 2.92 s.

## With a client for each member

The runs above had three clients. With 180, both seeds that we tried at a slowness of 2.2 collapsed at `cac28be8`: waits passed 33 and 41 s before the simulator ran out of memory. Desks draw the same large relays as leaves do.

The simulator also still ran ledger nodes at a niceness of 5, where real ones have 2, and 8 for background jobs. We mended that first. Then, with seed 2 at 2.2, up to second 18, one run each:

| Change | Late rows by then |
|---|---|
| None | 12,406 |
| Clients ping only once a second. The busiest relay's API then takes 9% of its time, and not 26% | 12,355 |
| A full anchor is spared standing questions until the sixth repeat | 12,302 |
| A full relay takes 64 leaves, and not 128 | 9,854 |
| The last two, and no quicker pings while a relay is in doubt | 203 |

We had expected the questions to be the latch. No one thing is: the needed machine is full of many small jobs. Counting its messages showed up to 2,600 of votes a second, most while its own block was slow. So a full relay now collects nothing for its own blocks either.
We kept the three rules for full relays, and left the pings as they are. Single runs this near the edge can't show what each rule gains. At about `ddfa6e91`, with new seeds:

| Slowness | Seed 11 | 12 | 13 | 14 |
|---|---|---|---|---|
| 1.5: worst wait, with no row late | 4.0 s | 3.8 s | 4.2 s | 3.8 s |
| 1.8: worst wait, and late rows of 94,646 | 13.8 s, 28,885 | 5.3 s, none | 11.7 s, 10,387 | 4.5 s, none |
| 2.2, stopped at second 24: late rows, and rows still open | 32,055, 83,391 | 12,842, 54,695 | 30,227, 81,563 | none, 41,549 |

A build from 20 minutes earlier, without the three rules, had 58,076 late rows at 1.8 with seed 13, and 24,690 still open at second 34. Other changes lie between the two.

So 244 stays open. In the late runs that we read, the longest steps waited for one large relay whose machine was full, while the median machine was 40% busy or less. What is left to try is for such a relay to send desks away too, and to propose last.

**The simulator's costs** were left as they are. Real profiles of the peak day give about 4.3 µs for executing a row, against the table's 4.8. A real relay took 0.17 core over all of `tail-stampede`, and a simulated one 0.15 in this window, scaled to a slowness of 1. Batchers' signatures, which were 4% of a real ledger node, are not charged.
