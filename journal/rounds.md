# Where a pair of heights spends its time

**The problem.** For a p99 of 4.0 s, a block must be answered within about 1.5 s of its opening. We had no view of that on real machines, so relays now [log each step](../docs/monitoring.md#where-the-time-goes).
On the real peak day at `0a0ba585` a pair took 0.8 s when idle, 1.0 s with 30% away, 1.3 to 2.0 s in a peak, and up to 3.9 s during a return. Everything beyond the first second was the ledger nodes': the closing block waits for the slowest tenth of them.
The votes took 160 ms a round when all were present and 220 ms in an outage, and five rounds follow one another.

**The roofline.** The regions are 40, 60 and 80 ms apart. In an outage a quorum needs all three, so a round needs one trip of up to 80 ms, and about 40 ms for fifteen leaves to verify, sign and sync on two cores.

## What each change gave

Simulated: 2,000 validators, a random 30% killed, 100 rows a second, one run each. The figure is the mean over the heights that iteration 0 won after the drop, from the opening until the median relay has the seal. The changes add up.

| Change | Sealed after | p99 |
|---|---|---|
| Before | 864 ms | 3.15 s |
| A collector in each region | 766 ms | 3.09 s |
| Nearby leaves' votes leave once seven-eighths are in | 721 ms | 2.99 s |
| Certificates go to the own region first, and leaves don't attest a proposed block | 685 ms | 3.00 s |

The last p99 is set by the one height whose first proposer was away. A relay sends 2% fewer packets than before, and a leaf takes a tenth less CPU.

- **Two collectors cover under two of three regions.** The third then has the certificate a trip late, and so does the next round. [We once tried twelve in place of four](wait.md), and gained 10 ms, since four nearly always cover all three. That result had hidden the cost of going down to two.
- **A shorter gap between all bundles** costs every collector more packets, [and was no faster](anchors.md#what-we-had-wrong). One early bundle, only while the relays are short of a quorum, costs none: the round ends before the bundle that it replaces.
- **A leaf's Attest for a proposed block** was signed and synced just before its Ratify for the closing block, and while the ledger node beside it was executing. No receipt needs it.

## Tickets

A ticket's block is backed 100 to 180 ms later than the first proposer's. But 2 of the 15 such heights in the real run's idle tail took 700 ms more, and were validated one trip after the 800 ms at which relays back a second candidate.
We infer that the relays had split. One near a higher ticket's winner has that candidate at once, and waited only 100 ms, which a lower candidate from far away can miss. With 30% away, 3.3% on each side stop both.
Such a relay now waits up to 50 ms more, and the far ones, which decide the round, wait as before. A winner whose ledger node was late no longer undercuts a candidate that it has backed. And a proposer checks in only once it has executed the last block, so nobody waits 300 ms for one that is behind.

That was not enough on 60 real validators that shared five cores: one height took 2.9 s, since a split lasted for the whole crowded wait. So a relay that has found its favourite fit, and has a lower ticket's candidate, now backs that one a round later.

| Not built | Why |
|---|---|
| Several sequential proposers, of which the first that checks in has the turn | It would save the 100 to 180 ms. But faulty ones get up to three validated rivals without a ticket, and one already [breaks the sum](bugs/bug-91-tricks-past-the-sum.md) |
| Back a lower candidate as soon as it comes | Both can then be ratified, and a spoilt seal costs more than a split |
| Open early when the proposer is known to be away | The next block's oldest rows would lose what this one's gain |

## A slow ledger node that everyone needs

In [bug 244](bugs/bug-244-slow-anchors-at-full-size.md)'s case at a slowness of 2.2, nine-tenths of the relays had checked a block after 1.7 s, and the one that Check needed took over 3. Meanwhile the others requested an emergency block, which needed that relay too and cost 6 s.
A relay that Check needs is needed for the Request as well, so it now holds that back while its ledger node is at work. The worst wait fell from 15.8 to 12.6 s, and in the story `slow-contents` from 15.3 to 6.9 s.
Eleven rivals were still proposed, each of which takes that machine about a quarter of a second. So a winner that has found four fit ones now gives up its turn.
A late ledger node also judges all the rivals at once, and its votes once had two ratified, which cost 3 s. So late verdicts take turns. We did not measure those two rules apart.

With all of that, and with lanes, at `a510ce26`. Each is one seed, with three clients:

| Slowness and seed | Worst wait | Late rows, of 94,646 |
|---|---|---|
| 1.5 and 3 | 4.3 s | 0 |
| 1.8 and 1 | 10.0 s | 0 |
| 2.2 and 2 | 14.4 s | 15,749 |

So 244 stays open, and 1.8 has no margin. In between, the case at 1.8 collapsed, with these changes or without. The needed relays spent up to half of their time on the API. The simulator was sending a heartbeat for each waiting request, where a real relay sends one for a stream, and we mended that.

## On real machines

With 30% away and no load, the real pair was sealed after about 0.64 s at `593810e9`, against 0.8 s before, in one run each. No ticket's height in that run's idle tail had a split.

## A thaw

When 600 frozen validators resumed, real rounds took 330 ms in place of 180. We infer that each leaf was working through 20 s of certificates in order, all of them news. A thawed leaf now reads for 200 ms, and begins with the newest.
Simulated on 300 validators, a leaf then checks 12 signatures where it checked 47, and the median computer saves 0.8 s of a core. Dropping what is old would have been simpler, but after a stall the old messages are the ones that count. Relays still take everything in order, since their ledger nodes need the blocks.
