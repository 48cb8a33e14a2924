# The longest wait, checked against the code

**The problem.** [Our last sum](anchors.md#the-longest-wait) came to 9.43 s, and listed extras that together passed 10 s. We wanted a sum that holds for the code as it is, with fewer extras.
[The protocol](../docs/specification/protocol.md#the-longest-wait) now has it. It comes to 9.8 s and the turns of two tickets, and takes in wasted tickets, faulty forwarders and relays that are a round apart.
**It still doesn't cover every attacker,** and the protocol lists what it leaves out. Every figure here is simulated or worked out. None is from real machines.

The sum still holds with up to 256 relays on machines with room. [Stand-ins](stand-ins.md#the-longest-wait) works it out for the rest.

## What was false

| We had said | In fact | Now |
|---|---|---|
| `T` is 600 ms | Faulty collectors could hold five rounds for 640 ms each, and so raise it to 1.28 s | Their 400 ms is taken off before a round counts |
| `W` is 400 ms | It grew once a height was 2 s old, and the attacker decides that | It doesn't grow with age |
| One honest collector makes a round take 360 ms | A faulty one has the certificate first. Relays that are shown it send no more votes, so the honest one may never get a quorum | They pass it on to the winner of the ticket. For a sequential proposer we claim only 640 ms |
| The winner repeats another collector's validated block | It looked for the proposer in the wrong block, and so never did | Mended |
| An honest ticket is validated before the empty block is requested | Not after a faulty ticket, if its turn was late or some relays had opened the height early | The request comes `T` later |
| A relay backs at most one more candidate in each `T` | It backed them all once the first had had `T`. A faulty ticket that came just before an honest one cost that `T` twice | It backs them all from a fixed time, `4T/3` into emergency mode |
| All relays open a height together | Those that the attacker favours can be a round ahead, and it needs only 7% of stake to check a censor's block | The sum has 0.64 s for that |

The third is false only against an attacker whose messages are much quicker than honest ones. We wrote that attack, and on 500 validators it gained nothing, with the new rule or without (p99 3.90 s, six seeds each). So we kept the rule for the bound's sake, and not the attack.

## What made room in the sum

- **A censor gets no free block** (`9d25252`). A batch used to count against a proposer only once a block had left it out. Now it counts from `T` before the height opens. For that a batcher announces its batches to every relay, and a proposer canvasses every relay. This took a censor's whole pair of heights out of the sum.
- **A ticket answers only for what was announced.** Its winner has no time to canvass, and in an outage dead forwarders kept batches from it, so honest candidates were refused.
- **Batches are announced after 1 s,** and not 1.2 s.
- **Tickets take turns over `T/2`,** and not `T`. A few more candidates are sent. With those who have roles frozen, a relay's CPU went from 0.161 to 0.162 core, and the p99 from 3.63 to 3.65 s (one run each, with the change to `T` too).

## What we didn't do

Most of what the sum leaves out comes from one fact. With 30% of stake, an attacker can get a block validated, or even ratified, with only 12% of stake in honest relays knowing of it. It can then show that block when it does most harm.

| Option | Gains, by arithmetic | Why not |
|---|---|---|
| Relays never wait for a validated block to win | `T` or more in a height | A slow height would have up to 15 rounds of Ratify. That is the vote flood that we must avoid |
| Anchors pass a validated block on to everyone at once | about 0.5 s in a height | One more rule, and the sum with a rival would still be near 11 s |
| Votes go straight to the anchors in emergency mode | 0.2 s in each slow round | The anchors would receive [nearly five times](anchors.md#on-real-machines) their usual traffic |
| A default `emergency_wait_ms` of 2,100, in place of the later request | the same as that | It would do nothing for a genesis that exists, or that sets less than `T` |

We found no set of these that brings every combination under 10 s. A longer emergency wait might have made failed waves dearer. In eight seeds each of eight strategies on 300 validators, the worst wait was 8.91 s with 1.5 s of it, and 7.85 s with 2.1 s.

One doubt remains. `TestABlockThatIsSlowToExecuteIsNotFollowedByAnEmptyOne` passes with its own chain id, but failed with four of ten others that we tried. We have since traced one of 13 such chain ids in 30. Every ledger node was busy for 8 s as a height of transfers opened, so none could check a candidate, and that height ended empty.
The next block of transfers was final 0.07 s after the empty one. Waiting for a busy ledger node instead would let a slow one hold up emergency mode, so we left it.

## Fewer appeals

One slow round used to send every open round's votes to the anchors, and to halve `W` for the rest of the pair. An equivocator's two candidates can't be validated, so each of its turns set that off.
Now each round waits its own `W`, and votes on a candidate make no appeal. A ticket's block also has collectors of its own, since its winner had to collect all six rounds alone when the public ones were frozen.

## Mechanisms and timers

They are counted [as before](anchors.md#mechanisms-and-timers).

| | `62eb38a` | Last count | Now |
|---|---|---|---|
| Mechanisms that carry votes and certificates | 8 | 9 | 10 |
| Other mechanisms | 21 | 22 | 30 |
| Timers | 29 | 33 | 40 |

So there are 40 mechanisms for 29. **The design has grown again,** where the aim was that it should shrink.

- **For votes:** the halved wait went. Stand-ins for the anchors of a flat table came, and so did passing a certificate on to a ticket's winner.
- **Others that came:** timeouts grow with the number of relays; entitlement and guests; quotas; full relays; announcing batches; the canvass; repacking a padded block; leaves spreading out their calls to a large relay.
- **Timers that came:** `favouriteTime`, `canvassTime`, one for spreading out those calls, and four that make up the wait of a crowded machine: `roundWork`, `collectingWork`, `crowdedTimeout` and the overlay's `timeout`. The mempool's `announceTime` is new too, and outside this count.

## Under attack

The aim is 64 seeds of each strategy on 2,000 validators, with no wait over 8 s. **We missed both.** We made 137 runs, each with `tidelab sim attacks --strategy NAME --seed N --seeds 1`. None gave a wrong answer or kept a desk waiting for 10 s.

| Code | Runs | Strategies | Over 8 s | The worst of the rest |
|---|---|---|---|---|
| `52ad5d4` | 16 | 16 | | 7.32 s, `hide-and-strand` |
| A trial on top of that, with an `emergency_wait_ms` of 2,100 | 9 | 9 | 9.69 s, `dribble-batches`, seed 2 | 6.54 s, `hide-and-strand` |
| `54a1f14`, before it was rebased | 18 | 18 | 8.41 s, `late-then-spoil`, seed 109 | 6.43 s, `distract-and-mute` |
| `4166a23`, with all the changes above | 61 | all but `stuff-blocks`, which we stopped after 19 minutes and 8 GB | 8.58 s, `dribble-batches`, seed 246 | 7.22 s, `strand-then-spoil` |
| `cea64a6`, with later changes to the mempool | 33 | 16, mostly the worst | | 7.13 s, `strand-then-spoil` |

- **`dribble-batches`** keeps a ratified block's batches from most relays, which the sum doesn't cover. We did not trace it. At `cea64a6`, where a fetch earns its own repeats, seed 246 gives 5.26 s. One run doesn't show that it is mended.
- **In `late-then-spoil`,** one transfer went to a relay just as that turned faulty, and the study's desks try another only after 2 s. The next longest wait in that run was 6.32 s.

At `03c97ce` we made 110 more runs, of 64 strategies, with the seeds 7001 and 7002. **One passed 8 s:** `follow-roles` took 8.56 s with seed 7002, and we did not trace it. The next took 7.50 s.
We stopped about 20 others unfinished for lack of time, among them both of `frame-and-spoil` and of `veto-and-frame`. `starve-fetches` and the four strategies that need small blocks were not played at this size.

At `4166a23` we also made 64 runs each of ten strategies on 150 validators. Six of the 640 were over 8 s: four of `flicker`, up to 9.06 s, and two of `follow-candidates`, of which **seed 10 took 11.08 s.**
We traced four of the six. In three, one transfer was sent to three or four relays in turn, each just as it was cut off, since the study's desks and the attacker both act every 2 s. In the fourth that happened once. The chain was moving all the while.
The real client tries another relay sooner, but these runs don't use it.

## Roles, equivocation and forced emergency mode

These are `tidelab sim play` at `4166a23`, with 2,000 validators on 122 two-core computers. The seed sets the computers' speeds.

**Freezing those with roles** should cost no more than 0.5 s over any other drop of 30%. The workload is `--scenario outage --means pause --fault-at 16s`, with each choice of `--victims`. Seed 1 ran for 50 s, and the others for 36 s.

| p99 and worst wait, in seconds | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `roles` | 3.64, **5.43** | 3.63, 3.88 | 3.56, 3.82 |
| `largest` | 3.39, 3.76 | 3.37, 3.65 | 3.44, 4.27 |
| `random` | 3.25, 4.24 | 3.60, 3.93 | 4.33, 4.68 |
| `region` | 3.17, 4.76 | | |

The p99 is within 0.5 s in every pair. **The worst wait is not, with seed 1,** by 0.7 to 1.7 s. That row was sent just before the freeze, and missed a block. The worst rows of `random` and `region` were sent then too.

**The busiest honest validator** should stay within three times its healthy traffic and CPU, and does. These are for consensus alone, in each second.

| | KB out | KB in | Packets in | Cores |
|---|---|---|---|---|
| `split-brain`'s table, healthy for 20 s | 290 | 246 | 376 | 0.144 |
| Then a minute in which its 160 attackers equivocate, with its burst | 330 | 407 | 555 | 0.214 |
| The usual table, healthy for 16 s | 258 | 244 | 415 | 0.132 |
| A minute with `sequential_iterations` at 0, so that every height is in emergency mode | 267 | 353 | 441 | 0.163 |

The highest ratio is 1.7, for what comes in under equivocation. That run took `split-brain`'s rows from 50 s on, without its other faults, and its worst wait was 4.35 s.
An equivocator there doesn't aim at the anchors. Attacks that make every round go to them cost them more, and [the budget](../docs/specification/protocol.md#the-budget) is the only bound on that.
