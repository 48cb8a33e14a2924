# One way for votes: collectors, and anchors behind them

**The problem.** At `62eb38a`, a vote reached a certificate by many special paths, each added to mend one attack. Four attacks still kept desks waiting for 12 to 30 s in the simulator, from two causes.
A relay that had a certificate stopped forwarding votes and told nobody, so faulty collectors could starve the fallback collectors by showing it to a few. And a candidate was sent only once.
On real machines, equivocation by 30% of stake raised a relay's consensus traffic 18-fold.

We wanted a few rules from which both a bound on the time and a budget for the work follow. [The protocol](../docs/protocol.md#6-routing) has the rules and both arguments.

## The options

A bound needs some relay that is *certain* to be honest and connected. No sample gives that, since the schedule is public and 30% of stake can be put wherever the sample falls.
The smallest such set is the fewest of the largest relays without whom there is no quorum. We call them the anchors, and they are about 30 of 200. The designs differ in when they are used.

| Design | A round when all is well | At worst | Packets that a relay sends for a round |
|---|---|---|---|
| Sampled collectors, and more of them on each failure (`62eb38a`) | 4 delays | no bound | 4 and up, for each vote |
| Every vote to every anchor, always (*hubs*) | 4 delays | 5 delays | about 30 for each bundle |
| **Three collectors, and the anchors only after a wait** | 4 delays | 400 ms and 3 delays | 3 for each bundle, and 30 every 200 ms while it is kept waiting |

Hubs have the better bound and no timer. But on small machines a packet is dear, and an anchor then receives a bundle from every relay in every round. The measurements are [below](#on-real-machines).

## What makes the chosen design work

- **The proposer collects too.** It was alive a moment ago, and in emergency mode nobody knew it beforehand. So freezing everyone who has a public role delays no honest proposer's block, and two sampled collectors are enough.
- **A question that stands.** Echoing every certificate to everyone cures the starving of collectors, at a cost in every round. Instead a relay that is kept waiting asks, and whoever is asked also sends it what it learns later. So the echo is paid for only in trouble, and only by those concerned.
- **One sequential iteration.** A second one costs a transfer another timeout whenever the attacker holds both proposers, which it can arrange. Emergency mode costs only about 120 ms more than a sequential iteration,
  because the winners of tickets propose in turn, and usually only one or two candidates are ever sent.
- **The wait for the collectors doesn't adapt.** If it did, faulty collectors could answer just in time and so earn a longer wait at every height.

## What we had wrong

- **We gave up on a seal too early.** A closing block above iteration 0 that had no seal after a fixed time made validators request an emergency block. On busy machines the seal was often merely slow, and the needless block cost desks 2 s.
  Now the time counts only from when the block is attested without a seal, which shows that the votes did arrive.
- **We suspected the disk.** Saving the signing record took 30 to 80 ms on the VMs. But two syncs by themselves took 3 to 5 ms, and writing in place gained nothing. The time was spent waiting for a core.
- **A smaller gap between bundles is not faster.** Each bundle costs each collector a packet from every relay, and the collectors' queue of packets is what slows a round. So bundles are 40 ms apart.

## On real machines

## The longest wait
