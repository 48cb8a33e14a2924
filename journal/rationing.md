# Rationing by the relay that sent a batch

*A design for bugs [74](bug-74-replays-collapse-the-chain.md), [75](bug-75-a-censor-holds-a-member-back.md), [76](bug-76-outlast-canvass.md) and [77](bug-77-collapse-on-crowded-machines.md). [The steps](#the-steps) say what is built.*

**The problem.** A batch costs its sender nothing, and all that follows is rationed by what the batch claims to hold. Only honest batchers obey the window. A receiver has a fixed room of twelve blocks, and decodes even what it then drops.
Honest proposers fill blocks with the junk, which frees the room, and a full block is followed at once. And since a block doesn't prove who made each batch, the rules against censors must tell good batches from bad by their contents.
That is why there are [rules on padding and repacking](padding.md), and each of them has met an attack that it doesn't cover.

**The invariant.** *What a relay can make another read, check, hold or owe is bounded by its share of the relays' stake, whatever its batches hold. An honest relay keeps within that bound by what it alone knows.*
That share is the relay's *lane*. The second sentence matters as much as the first: if a third party can fill an honest relay's lane, the lane is a way to shut that relay out.

## The options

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

**We choose rate, and not room,** though they measure alike. Room breaks the invariant's second sentence in two ways, which we have argued and not played.

- A liar that is sent an honest batch can get a copy to the proposer first. The honest batch then adds nothing, is skipped, and fills its batcher's room for 16 rounds.
- Room is freed by blocks, so a receiver that is a few heights behind takes an honest batcher for a flooder.

A bucket depends on nothing but what its sender sent, and when. We set two more options aside by argument. *Charging only for replays* would leave honest relays unlimited, but which copy is the replay depends on which came first, and a member's key makes everything fresh.
*Smaller blocks* don't help, since the time goes on taking batches in: with blocks of 1 MiB, 150,923 rows still had no answer.

## What a block owes

Rate alone ends neither 75 nor 76, since tiny batches take few bytes. This part is argued, and not built.

A batch carries its batcher's signature, and a serial that rises. **A block owes a waiting batch a place unless it gives that batch's lane its share, in batches whose serials are no higher.** A share is of both bytes and places, and is one batch at least. An honest batcher makes no more batches in an interval than its lane has places. Batches that have been final don't count.

- **A censor can't use up an honest lane,** since it can't sign for it. Copies and tiny batches use up only its own. So padding excuses nothing, with no rule about it, and nobody need repack.
- **A proposer can always learn what it owes.** An offer lists each lane's lowest serials, up to that lane's share, and so at most one block. The proposer takes the lowest of each lane among all the offers.
  If a liar has shown each relay other batches, any share's worth of the lowest satisfies them all. So it fetches one block at most, where `outlast-canvass` now takes one from each relay.
- **Members' shares become each batcher's own affair.** `admission.go` already applies them. A faulty batcher can favour whom it likes in its own lane, and its desks move on, as they do now.

We tried the nearest thing that needs no signatures. If more batches wait than a block has places, a relay takes one from each sender in turn, oldest first, until it has a block's worth, and offers and insists on only those.
With seeds 1 to 4 on 40 equal stakes, `outlast-canvass` then took 6.5, 7.1, 9.2 and 7.6 s, against 6.4, 8.0, 11.6 and 8.3 s. We did not keep it, because by argument it brings in a worse attack, which needs no key.
Some hundreds of faulty senders' tiny copies would leave an honest batcher two or three places where it now makes eight batches, and a censor could leave out the rest. A faulty relay can also pass an honest batch on under its own name.

With signed lanes `isPadded`, `repack`, `fairRank`, `chargesBeside`, the accounts for replays and the exception for tickets can all go.

## Holes in this design

These are argued, and not played.

- **Skip and lanes contradict each other.** Skip leaves out a batch that adds nothing fresh, and a lane owes it a place whatever it holds. Excusing such a batch brings back [relays' disagreement about what is fresh](bug-101-stale-verdicts-on-replays.md). So skip may apply only beyond the lanes' shares, and faulty lanes then fill their 40% of every block.
- **A third party can fill an honest lane.** Whoever has overheard a member's waiting instructions can submit them to relays that lack them, and members' own keys can fill any relay's lane. The attacker need fill only the 16 lanes that a victim's desks use, so a member's share must hold within each lane. At 30 KB a second among 180 members, that is about one transfer.
- **The lowest serials are the batcher's to choose.** A liar can sign a lower serial after the canvass, or two batches with one serial. The rule is safe only if a judge counts a batch from when it came, and the order is total, by serial and then digest.
  An honest batcher's serial comes from its clock, which can go back at a restart.
- **"Have been final" needs a memory that relays share.** A pool remembers 16,384 digests, and none after a restart or a checkpoint. A censor could fill an honest lane with that batcher's old signed batches, whose serials are the lowest. A batch must sign a height, and count for only a few after it.
- **A proposer must check what it owes in time.** Today a liar can show a batch early to the judges, and late to the proposer behind much else. So the checks must go by lanes too, lowest serial first.
- **Buckets fill in a stall, and blocks don't empty them.** A rate bounds what is read but not what is held, so the room must stay beside it, with both of its faults.

## What it costs

- **A desk gets no more than its relays' lanes.** With 200 equal relays a lane is 30 KB a second, or about 220 transfers, and a client's pool of 16 has 3,500. The client now prefers a few near relays, and turns to others only when it is refused.
  With skip and rate, a burst of 12,000 a second on 250 uneven validators, of which 25 are relays, took 2.9 s at worst, as it does without. On 100 equal ones, with 75 relays, it took 3.1 s against 2.8 s. We have not played 200 relays, or an outage.
- **The network carries at most a block a second,** and 30% less while 30% is away. The rate should be a parameter.
- **A format changes.** A batch grows by a signature, which each relay checks and which must outlive a change of the batcher's network key.
- **The rate doesn't follow the machines' speed.** Faulty relays can still send 40% of a block each second. Machines that can't check that much beside the honest load will be late.
- **Tests must change.** Many of the mempool's tests plant more than a lane, or expect replays to fill blocks.

## Slow heights

Bug 77 has no attacker, but the same shape: what is slow makes more work.

**A crowded return** can be played in a minute. 14 of 48 equal validators are away for 16 s, and all share one computer.

    tidelab workload --out W --validators 48 --stake equal --seed 4411 --duration 40s --scenario outage --victims random --fault-at 4s --fault-for 16s
    tidelab sim play --workload W --computers 1 --cores 3 --slowness 1 --tunnelled=false --until 55s

| One run each, of 120,000 rows | Late | Worst wait | The returning ledger nodes |
|---|---|---|---|
| 4 cores | 0 | 4.7 s | are back within 15 s |
| 3 cores, and no fault | 195 | 10.1 s | |
| 3 cores | 35,523 | 12,608 unanswered | never catch up |
| The same, at `cf174e89`, where returning nodes [had a lower priority](bug-22-returning-nodes-starved.md) | 0 | 4.5 s | never catch up |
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
2. **Make the client spread its load by its relays' stake,** and try another relay at once when one is overloaded. Play a burst in an outage on 200 relays with the prototype first, to see how much of this is needed.
3. **Rate and skip,** which should mend 74. Give the buckets a type of their own, as `overlay/quota` has, with its allowance for a receiver that was paused. Beyond the prototype:
   - Charge a batch its cost, and not its load, and give every relay one batch in each interval.
   - Charge repeats, and batches that are dropped. A request must excuse only one answer, from the relay that was asked, and a listing must not earn requests beyond its sender's lane.
   - Pausing a batcher doesn't stop its bundles. A forwarder must pass on none that is over the lane, and a receiver must drop those before it decodes them.
   - What a proposer repacks or passes on is outside its own bucket, which probably explains the 36 pauses. Announce those batches instead. The simulator's judge must go on failing any pause of an honest relay.
4. **Sign batches, and owe by lanes,** which should mend 75 and 76. Then take out padding and repacking. The proof is every attack of the simulator, on 16 seeds.
5. **Make the batcher's rate the smaller of its lane and its flight.** First give the model a shared link, so that it fails as real processes do, and count the copies by their cause.
6. **Find which votes the crowded return multiplies,** and stop those while a relay only waits for ledger nodes. This depends on no other step, and needs no attacker, so it may well come first. Put off executing rivals only if that is not enough.
