# Where a pair of heights spends its time

**The problem.** For a p99 of 4.0 s, a block must be answered within about 1.5 s of its opening. We had no view of that on real machines, so relays now [log each step](../docs/operating.md#where-the-time-goes).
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
