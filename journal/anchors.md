# One way for votes: collectors, and anchors behind them

*The sum, the count of mechanisms and the attacks' figures here have been superseded by [longest-wait](longest-wait.md). That also took out the halved wait for collectors.*

**The problem.** At `62eb38a`, a vote reached a certificate by many special paths, each added to mend one attack. Four attacks still kept desks waiting for 12 to 30 s in the simulator, from two causes.
A relay that had a certificate stopped forwarding votes and told nobody, so faulty collectors could starve the fallback collectors by showing it to a few. And a candidate was sent only once.
On real machines, equivocation by 30% of stake raised a relay's consensus traffic 18-fold.

We wanted a few rules from which both a bound on the time and a budget for the work follow. [The protocol](../docs/specification/protocol.md#6-routing) has the rules and both arguments.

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
- **A smaller gap between bundles is not faster.** Each bundle costs each collector a packet from every relay, and the collectors' queue of packets is what slows a round. So bundles are 80 ms apart, and 160 ms after the third.

## On real machines

These are from 2,000 validators on 122 two-core VMs, one run each. We logged when each validator sent and received each vote and certificate.

**The first version was slower than it should have been, and the simulator had not shown it.** A healthy pair of heights took 1.01 s, and in nearly every pair the votes went to the anchors too. Three rounds took 100 ms from the quorum's last vote to the certificate, but the third took 300.
A message costs these machines about 200 µs, and one set of collectors had all the rounds of a pair, so it fell further behind in each. Under equivocation, the workload `split-brain` kept desks waiting for 26 s.

| Change | Why | Result |
|---|---|---|
| Uplinks and collectors are drawn by stake with the largest capped, and bundles are 80 ms apart | The largest relays had the most leaves and the most turns, and are the anchors too | `split-brain`'s equivocation: from 26 s to 7 s. Its machines were also shared out more evenly among its regions |
| Each round has its own collectors | A collector has a second to work off its round | A healthy pair: from 1.01 s to 0.75 s, and almost no appeals |
| Repeats back off as a height ages | A slow height made more packets, and so stayed slow | Not measured by itself |

The cap is the lowest that leaves the relays 60% of all stake, so attackers with 30% get half of the draws at most. A lower one would let them be all four uplinks of too many leaves.

**Hubs against collectors.** With all of that in place we built hubs again (`5278c57`), and played `tag-team` with seed 1 on the same VMs.

| | p99 | Worst | A relay's validator: cores, and KB/s sent | The busiest: cores, and KB/s received |
|---|---|---|---|---|
| **Collectors, then anchors** | 4.22 s | 5.04 s | 0.068, 118 | 0.105, 276 |
| Hubs | 4.03 s | 4.67 s | 0.080, 270 | 0.169, 1,286 |

Hubs were no slower. The difference is within that between our own seeds, whose p99 ran from 3.54 to 4.22 s. That surprised us, since a prototype of hubs had collapsed: the machines now have time to spare, and a relay sends far fewer bundles.
We kept collectors because hubs cost the largest relays nearly five times the traffic in every height, and those are the relays that [fill up first](many-relays.md) when there are more of them. Hubs have the better bound, and would be worth another look on larger machines.

**What is left.** In `split-brain`, 3 rows of 374,353 still waited just over 10 s, in a burst under equivocation. Its 160 attackers vote through every relay, and a relay serves any leaf that asks, so the busiest honest one received nine times its healthy traffic.
The budget bounds that, but only by the number of leaves. A leaf should have to prove which uplinks it has drawn, and [now does](entitlement.md).

## The longest wait

Suppose that 70% of stake is honest and connected, and that a message takes `δ` = 80 ms with the work on it. The attacker holds the first proposer and all twelve public collectors of three pairs of heights in a row, which takes most of its 30%.
There are at most 256 relays, so the timeout `T` is 600 ms, the interval 2 s, and the wait for collectors `W` 400 ms. [A round of votes](timers.md#the-bound) takes 360 ms if a collector is honest. Otherwise it takes 640 ms, or 440 ms after the first such round of a pair.

Two figures come up more than once.

- **An honest block is validated 1.14 s after the opening.** The first proposer wastes `T`, the first honest ticket's candidate travels for `δ`, relays wait `T/6` for a lower one, and its round takes 360 ms.
- **A censor's pair of heights lasts 2.22 s.** Its block must be validated before the honest one is. Then it is ratified in 640 ms, and its closing block in 440 ms. Dating the block ahead gains less, at most 2.15 s.

| Step | At most | Where the code says so |
|---|---|---|
| From the desk to its relay, into a batch, and to all relays. A relay cuts 3 batches in an interval when all 200 are busy, up to 0.91 s apart | 1.13 s | `mempool.planCut` |
| Until the last block that may leave the batch out opens. One block misses it by 0.4 s, and its pair lasts 2.22 s. Or the batch is overdue and under 2.6 s old | 2.62 s | `mempool.countPasses`, `Censors` |
| That censor's pair | 2.22 s | `consensus.nextSlot`, `overlay.appeal` |
| The next first proposer must take the batch, so it wastes its turn, and an honest block is validated | 1.14 s | `consensus.nextTurn`, `mayBack` |
| That is ratified, and its closing block is ratified and attested. Its proposer collects | 1.08 s | `overlay.collectors` |
| The seal has been spoilt, and relays give up on it | 0.10 s | `consensus.isSealSpoilt` |
| The emergency block is requested, ratified and sealed. The same proposer collects | 1.08 s | `overlay.proposerOf` |
| The receipt goes to the desk | 0.06 s | |
| **In all** | **9.43 s** | |

The strategy `late-then-spoil` plays this. Few of its trips take the whole 80 ms, and its relays cut 8 batches in an interval, so it gets to 7 or 8 s.

**We keep `W` at 400 ms.** It counts only in the censors' pairs, which dating ahead makes 2.15 s long anyway. So 300 ms would save only 0.09 s, and so would doubt in the collectors that outlasts a pair.
Either would send more votes to the anchors on busy machines, where 400 ms is already too short in 10 to 30% of heights.

**What the sum leaves out.** The slack is 0.57 s, and it is not a proof against every attacker. Each of these comes on top, by arithmetic, in each of the last two heights. No strategy yet combines them with the above.

| | Adds | How likely |
|---|---|---|
| The first honest ticket waits for its turn | 0.07 s on average, and 0.33 s once in 100 | always |
| A faulty ticket comes before it, and names a batch that nobody has | `T` | in two heights of five, and the attacker knows its own tickets in advance |
| A validated rival is shown to a few relays just before the honest block, so that they wait before they ratify that one | `T` | at will |
| The censor's block replaces the honest one after that is ratified, as in `strand-leaves` | 0.4 s, in the censor's height only | at will |
| The censor's lists or batches are with its checkers alone, and must be fetched before its pair can close | about 0.5 s, in the censor's height only; the draws of whom to ask have no fixed bound | at will |

Two more come before the first step, and runs have met both. The desk's own relay may be faulty, and the desk must then try another. And a faulty forwarder can keep a batch from a group of relays for seconds, which may let one more block leave it out.

An attacker that got all of them at once would pass 10 s. Closing that gap needs fewer blocks that may leave a batch out, since each pair costs over 2 s. We found no way to do that without refusing honest proposers for batches that were kept from them.

**What checking the sum against the code found.** Our first sum was 9.7 to 10 s, and it rested on six steps that were false. With them the wait had no bound.

| We had assumed | In fact | Cost, on 2,000 validators |
|---|---|---|
| Every ratified block makes what it leaves out overdue | A lower iteration that replaced a ratified block was never looked at, so such blocks could censor for ever | `emergency-loop` 9.8 s, and 6.9 s once mended |
| The block after a censor's must take the batch | Only if the censor's was ratified 0.6 s before it opened, or 1.3 s for a ticket | a third pair, 2.2 s, by arithmetic |
| A block passes over whatever came 0.4 s before its height opened | One that was dated back passed over only what came before its parent was ratified | up to 1.5 s, by arithmetic |
| One honest collector is enough for 360 ms | A faulty one could show it the certificate first, and it then told nobody | 280 ms in a round |
| An emergency block's seal is a round like any other | No desk was thought to wait for it, so its votes were gathered lazily and never went to the anchors | 0.3 s in `late-then-spoil` |
| A relay soon finds the lists of a ratified block | It asked in a public order, and the proposer showed them to those that came last | `hide-lists` 29 s, and 4.4 s |

We first let an overdue batch count at once, with no time to reach the next proposer. That was simpler, but a liar could then get honest proposers refused whenever a backlog ended.

## Mechanisms and timers

A *mechanism* here is a rule of sections 5 and 6 of the protocol that is there to keep the chain moving, and could go without harm to safety. A *timer* is a named length of time in the `timers.go` of `consensus` or `overlay`, the three from the genesis included.

| | `62eb38a` | Now |
|---|---|---|
| Mechanisms that carry votes and certificates | 8 | 9 |
| Other mechanisms | 21 | 22 |
| Timers | 29 | 33 |

So the design is no smaller, but a little larger. What changed is that the rules for votes now give a bound. An earlier count of about 26 and 34 had no written rule; `overlay/health` has 6 more timers, then as now.

- **For votes, then:** sampled collectors; choosing them by the roll; fallback collectors; going to those at once for the rest of a pair; wider bundles for them; passing validated blocks on in order; sending a committee's certificate on to the collectors; leaves correcting their uplinks.
- **For votes, now:** collectors for each round, with the proposer; capped duties; a deadline for bundles; a collector repeats another's certificate; carrying only what a relay would sign; the appeal to the anchors; half the wait for the rest of a pair; the standing question; leaves correcting their uplinks.
- **Others, in both:** the timeout stretches on a slow network; it stretches on a busy machine; the emergency wait doubles; the cap on an opening; a block's time follows the grid; it yields to slow clocks; the emergency block after a spoilt seal;
  giving up early on an iteration; the check-in; tickets; the emergency block and its waves; holding still while a block is ratified; backing the lowest candidate; the order of ratifying; repeats and Syncs in a stall;
  replacing silent uplinks; spare uplinks; fetching by hash; refusing a censor, and its lapse after a failure; refusing a block without nonces.
- **Others, only then:** skipping a proposer by the roll. **Only now:** tickets propose in turn; repeats back off as a height ages.
- **Timers that went:** `lowestFirstWait`, `busyTimeout`, `wideBundleWait`, `readyBundleWait`. **That came:** `ticketWait`, `lowestTicketWait`, `least`, `bundleGap`, `leafTripTime`, `lastBundleWait`, `standbyWait`, `standingTime`.

We looked for more that the new rules had made needless, and found only a cap on the ballots that a peer may repeat, which is gone. The rules for uplinks stay, since anchors do nothing for a leaf's first hop.
We also tried to gather Attest votes lazily, so that a seal would make them needless before they were checked. It saves no check, since a closing block's Attest votes are the roll.

## A seed that took 229 s to resume

At `62eb38a`, `tidelab sim --changes --seed 77001251` took 229 s from the healing of the network until a new transfer was final. The chain was moving all the while, and three things multiplied.

- The seed has committees of 4 seats and only 2 parallel iterations, and a third of stake stays away. So at 17 of 26 heights no candidate reached its committee's quorum, and the emergency block won.
- Each emergency block doubles the emergency wait, on the guess that blocks are slow to check. Here the guess was wrong, and the wait stayed near its cap of 20 s.
- Blocks hold 32 batches in that seed, and 85 s of faults had left a backlog that the new transfer had to wait behind.

Without the doubling the same seed takes 57 s. **The doubling is still there,** so the cause survives for such parameters. We kept it because it is what gets transfers through any delay that we have not foreseen.
No genesis may have under 100 seats, and the defaults are 2,048 seats and 14 tickets. With 30% of stake away, all tickets then go to absent relays at one height in 4,400, and the next quick height undoes the doubling.

## Coming back among rival blocks

A stall by itself leaves no rivals, since no committee has a quorum while a third of stake is away. So `tidelab sim rejoin` makes them. It holds up Ratify votes for 8 s, in which one block after another is validated and voted for.
Then 800 of 2,000 validators crash, the three regions are cut off from each other, and each is given the votes for a different block. The 800 start together 10 s later, and up to 5 s after that the regions meet.

| Seed | Ratified rivals | Validators that met 0, 1, 2 or 3 of them | The lowest | The winner | All 2,000 on one chain, after the regions met |
|---|---|---|---|---|---|
| 0 | 3 | 0, 273, 527, 0 | 2 | 2 | 1.1 s |
| 1 | 3 | 0, 245, 258, 297 | 137 | 360 | 1.5 s |
| 2 | 3 | 0, 274, 526, 0 | 109 | 109 | 1.7 s |
| 3 | 3 | 0, 244, 279, 277 | 11 | 214 | 1.4 s |

That is `tidelab sim rejoin --seeds 4` at `9b37551`. The lowest ratified iteration doesn't always win, since the highest ratified height does: a region and those who return to it can close their block first. The judge holds every final block of every validator to one chain, and also fails a run in which a fork was merely possible.

## Under attack

The aim was 64 seeds of each of the 55 strategies on 2,000 validators, with no wait over 8 s. **We missed both.** A run takes 1 to 3 minutes of a core and 3 to 4 GB, and the floods and the attacks on batches take 5 to 20 minutes.
No part of the simulator takes more than a small share of that, so the whole set needs about 200 hours of a core. We made 89 runs at `e7c6b1a` and 135 at `9b37551`, which is 1 to 7 for each strategy. Runs that were still going when we stopped are not counted, and those are the dearest.
`tidelab sim attacks --each --seeds 3520` runs the whole set, and writes each result as it comes.

No run broke a promise or kept a desk waiting for 10 s. 3 were over 8 s:

- `slow-and-late`, seed 12 at `e7c6b1a`: 8.27 s. One transfer's relay turned faulty just as it was sent, and the study's desks try another only after 2 s.
- `rotate-checkers`, seed 45 at `e7c6b1a`: 8.21 s. An honest relay's batch took up to 2 s more to reach many relays, and about 30 lacked it after 4 s. So an honest proposer missed it, and enough relays could still check the next censor's block. Faulty forwarders are the likely cause.
- `private-batches`, seed 156 at `9b37551`: 8.33 s. We have not traced it.

| Strategy | Runs at `e7c6b1a` | Worst | Runs at `9b37551` | Worst |
|---|---|---|---|---|
| `private-batches` | 0 | | 4 | 8.33 s |
| `slow-and-late` | 2 | 8.27 s | 2 | 6.25 s |
| `rotate-checkers` | 1 | 8.21 s | 5 | 7.99 s |
| `follow-tickets` | 2 | 7.69 s | 2 | 5.92 s |
| `dribble-batches` | 1 | 4.37 s | 4 | 7.56 s |
| `favour-ratify-late` | 1 | 6.46 s | 2 | 7.26 s |
| `rare-batch` | 2 | 6.79 s | 5 | 7.09 s |
| `last-moment` | 2 | 7.08 s | 2 | 5.70 s |
| `emergency-loop` | 2 | 6.89 s | 2 | 7.08 s |
| `flicker` | 2 | 6.00 s | 2 | 7.08 s |
| `late-seal` | 2 | 7.07 s | 2 | 6.99 s |
| `late-then-spoil` | 1 | 7.01 s | 2 | 6.74 s |
| `follow-candidates` | 2 | 6.81 s | 2 | 6.97 s |
| `late-and-thin` | 2 | 6.90 s | 3 | 6.50 s |
| `crowd-relays` | 2 | 3.04 s | 2 | 6.80 s |

The other 40 stayed under 6.5 s. They include `shadow-chain`, `swap-after-candidates` and others that beat the old design. Each line of a run counts the tricks that were played and the bans. Attackers were banned only where they forge something, and in some runs of `dribble-batches`, which we have not traced.

This is the most that any honest validator did for consensus in one pair of heights, in those runs. The leaves' rows leave out `false-ready`, in which leaves turn into relays.

| | Packets out | KB out | Packets in | KB in | Signatures checked |
|---|---|---|---|---|---|
| The busiest leaf, in the median run | 43 | 8 | 61 | 34 | 17 |
| In any run | 184 (`emergency-loop`) | 59 (`dribble-batches`) | 174 (`emergency-loop`) | 133 (`dribble-batches`) | 59 (`split-vote`) |
| The busiest relay, in the median run | 2,789 | 2,425 | 2,815 | 2,999 | 517 |
| In any run | 15,325 (`crowd-relays`) | 29,602 (`crowd-relays`) | 44,636 (`crowd-relays`) | 15,562 (`dribble-batches`) | 3,481 (`crowd-relays`) |

What comes in includes all that attackers send. [The budget](../docs/specification/protocol.md#the-budget) is for each link, so a relay's total is highest when every faulty leaf takes it for an uplink.
