# Rationing by the relay that sent a batch

**[Lanes](lanes.md) have since replaced much of this.**

*How bugs [74](bugs/bug-74-replays-collapse-the-chain.md), [75](bugs/bug-75-a-censor-holds-a-member-back.md) and [76](bugs/bug-76-outlast-canvass.md) were dealt with, and notes on [77](bugs/bug-77-collapse-on-crowded-machines.md). [network.md](../docs/specification/network.md#censorship) has the rules.*

**The problem.** A batch cost its sender nothing, and all that followed was rationed by what the batch claimed to hold. Only honest batchers obeyed the window. A receiver had a fixed room of twelve blocks, and decoded even what it then dropped.
Honest proposers filled blocks with the junk, which freed the room, and a full block is followed at once. And a block didn't prove who made each batch, so there was no bound on what it could owe.

**The aim.** *The replays that a relay can make another check, and the batches that it can make a block owe, are bounded whatever it sends. An honest relay is not held back for it.*

## The prototype

We built each as a switch in one prototype, which is not in the tree. These are its parts, and each is under 30 lines.

| Part | What it does |
|---|---|
| **Skip** | `Select` sorts the pending batches by the fraction of their load that is fresh, in eighths, most first. It leaves out each batch that adds no fresh instruction to those before it |
| **Pause** | A relay that sends a batch of its own when its room is full is left unread for 0.5 s |
| **Room** | A batcher refuses new submissions once the load of its queue and its unordered batches reaches its share of two blocks, or 128 KiB if that is more. A receiver has room for twice that |
| **Rate** | Each relay has a token bucket at every other, which gains its share of one block a second. It holds 4 s of that, or 512 KiB if that is more. `receiveBatch` charges the load of each new batch that was not requested, and leaves the sender unread until the bucket is out of debt, for 1 s at most. A batcher keeps a bucket of half the depth for itself, charges it in `publish`, and refuses new submissions while it has fewer tokens than load queued |

The case is 24 equal validators on 8 simulated cores, at 3,000 rows a second with two bursts of 12,000. From 4 s on, 29% of stake plays `replay`. Each row is one run of 240,000 rows, and takes two minutes.

    tidelab workload --out W --validators 24 --stake equal --seed 8803 --duration 50s
    # with scripts/promises/schedule.py: at(4, "byzantine", Table(W).stripes()[1], behaviour="replay") and add_bursts(W, [(8, 13), (30, 35)])
    tidelab sim play --workload W --computers 4 --cores 2 --slowness 1 --tunnelled=false --until 60s

| Parts | Attack | Late | Worst wait | The median computer | Honest relays left unread |
|---|---|---|---|---|---|
| None | `replay` | 218,919 | 195,901 unanswered | 93% busy | |
| Skip and pause | `replay` | 46,958 | 16.3 s | 72% | never |
| Rate | `replay` | 2,601 | 12.9 s | 78% | 36 times |
| Skip, room and pause | `replay` | 0 | 6.8 s | 48% | never |
| The same | with a waiting transfer in each batch | 0 | 6.5 s | 48% | never |
| **Skip and rate** | `replay` | 0 | 7.2 s | 53% | never |
| The same | with a waiting transfer in each batch | 0 | 6.9 s | 53% | never |
| The same | three times as much | 0 | 6.1 s | 54% | never |
| The same | none | 0 | 3.6 s | 33% | never |

Also skipping a batch that is under a quarter fresh gained nothing: 6.9 s. On 60 equal stakes, the worst of two seeds of `pad-shares` was 5.7 s with no part, 5.1 s with skip, room and pause, and 5.8 s with skip and rate.
An earlier form of room, which was a share of the window and counted 6 KiB at least for a batch, had taken that attack to 10.9 s.

Smaller blocks don't help, since the time goes on taking batches in: with blocks of 1 MiB, 150,923 rows still had no answer.

## Lanes

**We built skip, and rate only for a relay that wastes.** The prototype held every relay to its lane. With 200 equal relays that is about 220 transfers a second, so a desk with one relay of its own would have had no more, and every client would have had to spread its load by stake.
So a relay may go beyond its lane while its batches are more fresh than replays, and the lane is then half as wide as the prototype's: a share of one block in each interval.

The objection to charging for replays was that which copy is the replay depends on which came first. An attacker can indeed make an honest relay look wasteful. But that only puts it where the prototype put every relay, and it is told so.
We first had a relay work that out from which of its batches were skipped. That missed the batches that blocks took although they were mostly copies, so now the receivers say it.

Our first build collapsed just as the old code did. Waste is found by the checks, and once those fell behind, the attackers' debts drained and they were let in again. So what is dropped now counts as waste too.

The prototype's case now has no late row, with 5.4 s at worst, and the median computer is 48% busy. With all 24 as relays, on the same cores, three seeds took 8.0, 6.4 and 5.5 s.
That harder case at first collapsed again. Each relay had let in other replays of what was waiting, and offered them all to each proposer, which passed them on. So a batch without a claim is now offered only if it is mostly not copies. It stayed marginal until relays could be [told to stop](bugs/bug-74-replays-collapse-the-chain.md).

In the simulator, with 30 validators on 12 cores, `logjam` has no late row, and nor has `siege` at 3,000 a second without its members' floods, which the simulator can't play.

Honest load is untouched. On 200 equal stakes, with 150 relays, a burst of 12,000 a second during which 30% of stake is killed took 3.08 s at worst, before and after.

What lanes don't bound:

- **Fresh instructions.** Faulty relays with a member's key can keep blocks full, as before. The window doesn't bind them, and the room of twelve blocks does.
- **What an honest relay may send in vain,** such as others' bundles. A liar could send four blocks of that in each interval, which was [bug 110](bugs/bug-110-false-bundles-are-read.md). Each link now has a tab for it.
- **What a proposer is offered with a true claim.** That is [bug 139](bugs/bug-139-offered-replays-are-read.md).

## What a block owes

We meant a block to owe each lane its share, lowest serials first, and nothing else, so that the rules on padding and repacking could go. **They can't.** We set that design aside by argument.

- **Desks use few relays.** Five relays of 200 would be owed 1,100 transfers a block between them, and a censor could fill the rest with replays, with no key. The rule on padding makes it take all 6,000.
- **The lowest serials can be withheld.** A liar offers its lowest to the proposer and sends none, so the proposer must fetch all the others after all.
- It needed a shared memory of old batches, and a member's share within each lane.

So members' bytes still decide who is owed, and the batcher's signature only bounds *how many batches* can be. A claim has no order and no height. An old batch can't make a double, since it has nothing fresh.
What did go: the fixed share, the cost of a place in a share, the order by density for judges, and the exception for tickets.

On 40 equal stakes, the worst of eight seeds of `outlast-canvass` is now 4.3 s. With skipping but no claims, one took 34.7 s, so the two can't be had apart.

`outlast-with-claims` at first took up to 11.5 s on 300 uneven stakes, where that study's blocks have 64 places. Every block had to show each liar's double afresh, and every relay to fetch it. So a double in a final block is now remembered.
And batches that had been repacked filled the room, so that proposers dropped what they were offered. Those are now forgotten sooner, and two batches with each claim need no room. The worst of eight seeds is then 5.7 s.

These are argued, and not played.

- A liar that offers false doubles first makes a proposer fetch all that the others offer, in the canvass's last round trip.
- Doubles get half of a block's places and a quarter of its bytes. Hundreds of liars' doubles of large batches would take several blocks to show.
- 150 liars that never double can have 4,800 batches owed, which a proposer must fetch and check in half a second.

## Slow heights

*These are the first attempts. [The bug's own page](bugs/bug-77-collapse-on-crowded-machines.md) has the later ones.*

Bug 77 has no attacker, but the same shape: what is slow makes more work.

**A crowded return** can be played in a minute. 14 of 48 equal validators are away for 16 s, and all share one computer.

    tidelab workload --out W --validators 48 --stake equal --seed 4411 --duration 40s --scenario outage --victims random --fault-at 4s --fault-for 16s
    tidelab sim play --workload W --computers 1 --cores 3 --slowness 1 --tunnelled=false --until 55s

| One run each, of 120,000 rows | Late | Worst wait | The returning ledger nodes |
|---|---|---|---|
| 4 cores | 0 | 4.7 s | are back within 15 s |
| 3 cores, and no fault | 195 | 10.1 s | |
| 3 cores | 35,523 | 12,608 unanswered | never catch up |
| The same, at `cf174e89`, where returning nodes [had a lower priority](bugs/bug-22-returning-nodes-starved.md) | 0 | 4.5 s | never catch up |
| The same, at the commit that took that priority away | 42,177 | 19,972 unanswered | never catch up |

Three cores barely carry this network, so it is a harder case than the real ones. But it shows where the time goes, and that is not to batches: **votes' signatures rise from 17% of the work to 41%.**
A relay's validator checks up to 21 signatures a second, against 13 during the outage. Validators have a higher priority than ledger nodes, so that starves the ledger nodes whose votes all are waiting for. We have not traced which votes these are.
So the first things to try are in the overlay, and in who yields: a validator that sees the chain move could hold back its own returning ledger node, and let it forward as soon as the chain waits.

**Passing on a canvass** sent every relay all that the proposer had lacked, once for each proposer. In the mempool's model, with six proposers that had missed a backlog, 86% of what another relay received was copies.
A proposer now passes on only what relays with under half of the relays' stake have offered, and there are none. That changes nothing in the case above.

**More candidates.** Once emergency mode has lasted `4T/3`, relays back every candidate, and ledger nodes check and may execute each. Waiting longer would give a faulty ticket that time too. With lanes, honest candidates of a height would name nearly the same batches, so that each further one is cheap to check.
What is left is execution, which should wait for ratification once a height has two validated blocks. We have tried neither.

**Too little bandwidth.** The window measures processors, so batchers queue far more than their links carry. Blocks then name batches that are still in those queues, and the requests for them are answered through the same queues.
We tried three parts. *Own:* a proposer leaves out its own batches that have no witnesses. *Age:* a batcher refuses submissions while a batch of its own has gone 1 s without witnesses.
*Flight:* it refuses them while its queue and its unwitnessed batches reach a limit. That starts at 16 KiB, grows by each batch that is witnessed within 0.5 s, and is halved by each that takes longer.

| Transfers a second, when 3,000 are offered | The model: 10 relays, each with its own line, which together carry 1,000 | Real processes: 12 ledger nodes on one link of 15 Mbit/s, which carries about 1,500 |
|---|---|---|
| As it is | 231 | 443 rows in all, within 50 s |
| Age | 501 | |
| Own | 908 | 90 rows in all |
| Flight | 580 | |
| Flight and own | 595 | 10,465 rows in 30 s |
| The same, with two-thirds of relays as witnesses | | 9,492 rows in 30 s |

Each is one run. The real ones have 16 equal validators, and an `htb` class on the loopback for the ledger nodes' peer ports, with a queue of 600 KB.
**The model misleads.** Own cures it, and does nothing on a shared link, where each relay lacks other batches and a proposer names those of others. So we kept none of the three.
Flight ends the standstill, but the link still carried 64 MB for about 12 MB of settled rows. We have not traced the rest. We suspect repeated requests, and desks that turn to another relay, which batches the same instructions again.

## The steps

1. **Done:** replays that can get no outcome count against their relay, a failed batch bars its sender, a censor can't use up a share with tiny batches, and a canvass passes on only what is rare.
2. **Not needed:** spreading a client's load by stake, since lanes don't bind honest relays.
3. **Done:** [lanes](#lanes), and skipping.
4. **Done, in another way:** [claims](#what-a-block-owes).
5. **Done:** a batcher cuts no more than [congested links carry](bugs/bug-77-collapse-on-crowded-machines.md#bandwidth).
6. **In part, in another way:** on real processes the time went to returning ledger nodes, and not to votes, so [those take turns](bugs/bug-77-collapse-on-crowded-machines.md#returns).
