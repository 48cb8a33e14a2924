# Attacks on the wait

*The simulated figures here are from the first simulator, whose mempool and ledger were stand-ins. The same strategies now meet whole engines: see [one-simulator](one-simulator.md).*

We promise a receipt within 10 s while 70% of stake is honest and connected. A review found three attacks that kept desks
waiting for ever, and our own attack study had missed them all: its attackers were chosen at random or by size, and whoever wrote
the defences had written the attacks. So the simulator now has an adversary, written by someone who wrote none of the repairs.
The target is a p99 under 6 s, and no wait over 10 s.

    tidelab sim attacks --seeds 1000                         # every strategy in turn
    tidelab sim attacks --strategy spoil-seal --seed 3       # one run, traced

## What the adversary may do

It holds 30% of stake, and picks it by the public schedule of proposers, committees and collectors. What one of its machines hears,
all know at once. It can't sign for honest validators, delay their messages, or foresee their tickets and uplinks, and it reaches only those
leaves that have one of its relays for an uplink. In the outages it owns nothing, and may instead keep any 30% away at each moment.

An attack lasts a minute, and the transfers of its first 30 s count, or all of them for [`false-ready`](joint-quorums.md#a-false-ready). So a wait of about a minute means "for as long as it likes".
[strategies.go](../internal/lab/sim/strategies.go) combines the tactics. Nearly all begin by withholding every vote. A quorum then needs 66.7 of the 70 honest points of
stake, so whatever delays another 3.4% delays everyone.

Two facts did most of the harm. **The schedule is public and relays are small,** so 30% of stake buys the first proposer of over 30 heights in a row. A trick that costs one
height can then be played for a minute. And **validators are cheap:** the same 30% is 150 relays, or 1,800 leaves, and each could cost a relay some work.

## What each strategy cost

Waits are in seconds, with 2,000 validators. "Before" is the worst of one to three seeds, before the repair beside it. "Now" is two seeds of each at `cef34ee`, before one last repair that is described below.
It took three rounds of attack and repair.

| Strategy | What it does | Worst before | Repair | p99 now | Worst now |
|---|---|---|---|---|---|
| `stuff-blocks` | Fills its blocks with tiny batches, since a full block was never a censor's | 64 | A block owes each member its share, full or not | 5.6 | 5.9 |
| `follow-tickets` | Cuts off the cheapest seats of the committees that tickets have just revealed | 62 | 2,048 seats, so that none is cheap | 4.8 | 5.0 |
| `pester-relays` | 150 relays ask the same two for news, 100 times a second | 52 | Answers are rationed | 3.3 | 3.5 |
| `forged-quorums` | Each relay claims every validator's vote, which took 122 ms to disprove | 42 | A liar costs a few pairings, and a relay may carry only leaves' votes | 5.5 | 6.2 |
| `spoil-seal` | Has a second block ratified in secret, and leaves close that one too, so they may not seal | 39, with 600 | A spoilt seal leads to the emergency block | 4.8 | 5.1 |
| `crowd-nonces` | Large leaves keep sending nonces, so small ones never vote again. Then an outage | 34 ¹ | Those that were served last go last | 3.0 | 3.2 |
| `forged-certificates` | 1,800 leaves each cost a few relays a pairing | 24 | A relay rests from its leaves after a failed check | 3.1 | 3.2 |
| `emergency-loop` | Spoils the seal of its own empty block, since the block after an emergency block could censor | 24 ¹ | Only a wave that failed excuses censorship | 6.5 | 6.9 |
| `crowd-relays` | 1,800 leaves take the same two uplinks, and keep asking them for news | 21 | Answers are rationed, and lists of nonces bounded | 3.3 | 3.5 |
| `late-seal` | `emergency-loop`, with the seal completed just too late | 19 ¹ | The same, by the relay's own clock | 6.4 | 6.7 |
| `slow-and-late` | `slow-collectors` and `last-moment` together | 17 | The wait for collectors never stretches | 8.1 | 8.7 |
| `slow-collectors` | Hands out certificates just in time, so the timeout grows by a third again and again | 15 | The same | 3.8 | 3.8 |
| `forged-candidates` | As `forged-certificates`, with a message that the first repair had missed | 14 | Relays take no blocks from leaves | 3.1 | 3.2 |
| `last-moment` | Uses up two timeouts, and then wins with a stale, thin block | 8.7 | A candidate is held to what was waiting when it arrived | 6.4 | 6.6 |
| `rare-batch` | Names a batch that only those who validate it have | 8.5 | Batches are fetched from signers, by stake | 6.1 | 6.3 |
| `strand-leaves` | Shows a secretly ratified block to leaves alone, who then refuse the relays' closing block | 8.5 | Leaves correct their uplinks | 6.2 | 6.6 |
| `keep-nonces-out` | 15% leave nonces out of their blocks, while another 15% keeps restarting | 8.0 | None aimed at it | 6.3 | 6.6 |
| `late-and-thin` | Proposes late, and leaves out all that is tolerated | 7.5 | Overdue batches go straight to the proposers | 5.8 | 5.8 |
| `flicker` | Cuts off another 30% every 2 s | 4.6 to 8.1 | None | 11.0 | 11.6 |
| `follow-roles` | Cuts off each height's proposers, collectors and cheapest seats | 5.3 to 7.3 | None | 6.2 | 6.7 |
| `postdate` | Dates its blocks 2 s ahead, so that the next opens late | 5.6 | The grid slips by a quarter of a timeout at most | 5.3 | 5.5 |

¹ The hole was opened by an earlier repair.

The others never hurt much. Their worst waits now:

| Strategy | What it does | Worst |
|---|---|---|
| `forged-votes` | Leaves send every relay wrong signatures | 5.2 |
| `follow-proposers` | Cuts off each height's public proposers | 4.9 |
| `split-tickets` | Shows its lowest ticket to half of the relays | 4.5 |
| `missing-batch` | Names a batch that nobody has | 4.5 |
| `ambush` | Validates a lower iteration in secret, and shows it to leaves late | 4.5 |
| `split-vote` | The same, early | 4.5 |
| `never-propose` | Checks in, and proposes nothing | 4.0 |
| `rolling-restarts` | Restarts another 30% as soon as the last votes again | 3.9 |
| `empty-blocks` | Proposes empty blocks | 3.6 |
| `mute-collectors` | Is all the collectors, and counts nothing | 3.6 |
| `drop-votes-largest` | The largest carry none | 3.6 |
| `drop-votes` | The smallest relays carry no votes | 3.5 |
| `false-roll` | Reports the next proposers and collectors absent, and lies in every unsigned message | 3.3 |
| `capture-uplinks` | Makes honest uplinks look late, and then drops the votes of the leaves that it has won | 3.3 |

**Where that left the target.** Over those 70 runs the p99 was 6.2 s and the worst wait 11.6 s, so it was narrowly missed. Only `flicker` had gone over 10 s.

We guessed that those who came back repeated their votes too late. That was half of it. Each cut made some rounds slow, the timeout followed the *median* of the last five, and so the waits that repair
losses grew with the losses. These are 48 runs of `flicker` on 500 validators:

| | p99 | Worst |
|---|---|---|
| As it was | 6.13 s | 9.61 s |
| The time between resends never stretches | 6.38 s | 10.27 s |
| Nor does the time to the first resend | 6.03 s | 8.25 s |
| The timeout follows the *shortest* of the last five rounds (kept) | 5.83 s | 8.02 s |

The last adds no rule. A slow network makes every round slow, so the shortest round still measures it.

**A relay that is let back.** On 24 validators, `follow-roles` went over 10 s in a few seeds. It kept a large relay away for half a minute, and let it back
just as it cut off others. The quorum then waited while the relay fetched what it had missed, a block for each round trip, because a block names only its parent. Now it asks for the ancestors too.

| `tidelab sim attacks --validators 24 --strategy follow-roles` | Seeds | p99 | Worst |
|---|---|---|---|
| A block at a time | 600 | 6.32 s | 24.29 s |
| With its ancestors | 600 | 4.21 s | 13.92 s |
| And the simulator's catch-up asking every relay | 2,000 | 4.18 s | 8.06 s |

The last row changes the simulator and not the validator. Its stand-in for catch-up had asked one relay a second, drawn at random, and in three seeds drew itself or absent ones for up to ten seconds. The real one asks them all at once.

**Now.** Over 1,000 runs on 2,000 validators at `f5fc935` the p99 is **5.97 s** and the worst wait **8.22 s**. No run broke a promise of safety. The margin on the p99 is next to nothing, and it depends on the mix of strategies.
These are the ones whose own p99 is over 6 s, in 28 or 29 runs each:

| Strategy | p99 | Worst |
|---|---|---|
| `slow-and-late` | 7.09 s | 8.22 s |
| `emergency-loop` | 6.51 s | 7.13 s |
| `last-moment` | 6.36 s | 6.77 s |
| `flicker` | 6.30 s | 8.06 s |
| `late-seal` | 6.25 s | 7.12 s |
| `strand-leaves` | 6.22 s | 6.65 s |

Bans were later cut from 30 s to 7 s ([bugs](bugs.md)), so forgers come back more often. In four runs each, the p99 of `forged-votes` rose from 5.1 to 5.6 s, and that of `forged-quorums` from 4.2 to 4.7 s.

Censorship sets the p99. A batch is evidence against a proposer only after one block has passed it over, which costs an interval whenever the adversary proposes.

Reviewing the repairs also found that two leaves with opposite keys could get an honest relay banned (`TestKeysThatCancelAcrossTwoRelaysFrameNeither`).

## A repair that opened a hole

To spare busy relays, `caa8089` sent a pair's later votes to the first collectors alone, once the fallback ones had made no certificate either. We had argued that an attacker gains nothing by that, and
a few seeds of each strategy agreed. More seeds of `follow-tickets` did not, so we took it out. These are `tidelab sim attacks --strategy follow-tickets`, on 2,000 validators.

| | Seeds | p99 | Worst |
|---|---|---|---|
| `c729de6` | 64 from 50100 | 5.85 s | 8.42 s |
| `94c636a`, before that rule | the same | 9.90 s | 28.77 s |
| `04a5ee2`, with it | the same | 42.34 s | 62.79 s |
| Without it | 32 from 50110 | 7.09 s | **11.46 s** |

**The attack still breaks the 10 s promise.** The second row shows that there is another cause, or that the first was lucky. We have not found out which.

## Attacks on busy relays

A relay's timeouts stretch with the time that it takes to execute blocks, and members who flood can raise that. A full block takes 0.3 s on an idle core, and longer on a shared one.
So we added to the simulator's execution time, and played every strategy for two seeds, with 24 validators and 30% of stake. These are the worst waits, in seconds.

| A block takes | As it is | With no stretching | With the wait for collectors unstretched | With stretching up to half an interval |
|---|---|---|---|---|
| 0.06 s | under 8 | under 8 | | |
| 0.26 s | 8.6 `follow-roles` | | | |
| 0.46 s | 10.1 `flicker` | 9.8 `follow-roles` | 12.8 `follow-roles` | 10.1 `flicker` |
| 0.96 s | 12.4 `slow-and-late` | 12.7 `follow-roles` | 14.6 `follow-roles` | 20.3 `follow-roles` |

Stretching helps the attacks that use up each timeout: at 0.96 s, `slow-and-late` and `last-moment` stay under 8 s without it, and take 12.4 s and 11.3 s with it.
But none of the alternatives keeps the promise either, so we changed nothing. A plain outage took 5 s at worst. **An attack on relays that are this busy can break the 10 s promise.**

## Attacks on ordering apart from checking

Someone who had not written [the present design](anchors.md) read its documents and code, and attacked it. No attack broke safety. Five kept desks waiting for over 10 s, and all five were on how a block's
*contents* travel, which the argument about votes leaves out. The first three rest on one fact: with the attackers' 30%, a Check certificate needs only 7% of honest stake. So a block can be ratified while most relays lack it, and its closing height has no timeout.

These are the worst waits in seconds, with `tidelab sim attacks --strategy NAME --seeds 1`. Each is a single run, on 2,000 validators unless it says otherwise. "Before" is at `57e7f02`, or shortly after. "After" is at `d63c810`, or `f3319d0` where marked.

| Strategy | What it does | Before | Repair | After |
|---|---|---|---|---|
| `dribble-batches` | Names batches that only its checkers have, and sends the others one every 150 ms. Each put off their next try | 40.1 ¹ | For a checked block, an answer earns only the time that its bytes take, and 16 signers are asked at once | 7.1 |
| `hide-lists` | Shows the whole block only to the relays that the others would ask last | 29.4 | Whom to ask is drawn in secret, among the signers too | 4.4 |
| `rotate-checkers` | Leaves out every desk's batch, and has another 7% check each block. The rest lacked it when it was ratified, and so marked nothing overdue | 15.7 | They judge it once they hold it | 7.1 |
| `private-batches` | Gives each honest relay batches of its own, with faulty hubs, and trickles them when that relay proposes | 11.7 on 1,000 ² | Hubs depend on the block and go by stake. A try lasts little longer than its best pace needs | 4.9 on 1,000, and 7.0 ³ |
| `drain-relays` | Every faulty relay asks the same few for 6 MiB at once, which goes ahead of their votes | 22.1 on 1,000 | All answers share one rate, by stake | 4.1 on 1,000, and 4.6 ³ |
| `late-then-spoil` | Two late and thin blocks, and then a spoilt seal | 7.2 on 400 | None aimed at it | 7.4 |
| `slow-every-step` | Rare batches, no desk's, a late candidate and late votes together | 6.9 on 600 | None aimed at it | 6.3 |

¹ With 128 batches in a block. It now names 48, since the judge takes minutes to find so many on disk. ² It also searched for digests with faulty hubs, which it no longer can. ³ At `f3319d0`.

The simulator sends a machine's packets strictly in order, where a real kernel shares the line between connections. So it overstates what `drain-relays` did to votes. The 600 MB that had to wait somewhere were real.

**False steps in the bound and the budget.** These cost little time, and were all repaired.

| The claim | Why it was false | Strategy, and what it cost |
|---|---|---|
| One honest collector makes a round take 360 ms | A faulty one has each certificate first. It showed that to the honest ones alone, who then had nothing to make | `silence-collectors`: 6.3 s on 400, with thin and late blocks |
| The anchors are sent nothing while the collectors work | Any leaf could request the emergency block early, at every relay. Each took the missing certificate for the collectors' fault | `request-everywhere`: on 400, the median validator received 27 KB/s for 4, and the busiest 752 for 128 |
| A relay that is short of room drops no honest leaf's vote | A faulty uplink can show the leaf a block first | `crowd-tallies`: 4.6 s on 600, against 4.0 without the crowding |

**An honest relay could be banned.** A block's hash covers neither its ticket nor its transition, and a relay didn't check those on a block that was ratified already. It then passed on a false copy
(`TestAWrongTicketOnARatifiedBlockDoesNotFrameARelay`). A relay that doesn't know a change [keeps the block that starts it without its transition](bugs/bug-68-honest-relay-banned.md).

**What didn't bite.**

- `crowd-tallies` did nothing at first (3.2 s), since the attackers completed the certificates that they had made honest relays miss.
- Slow blocks followed by a spoilt seal took 6.1 s on 400, and followed by split tickets 6.5 s. Private batches with split tickets took 5.3 s on 1,000. None is kept.
- Private batches of 3 MiB for each relay, with no trickle, took 6.4 s on 500 before the repairs. They are too dear to simulate on 2,000, and so is a *full* block that only its checkers hold. Two or three honest
  relays would then have to send 6 MiB to most of the others. **That has not been measured.**
- Reading found no way to have a sound batch condemned, to make two ledger nodes differ on a desk's signature, or to have a block ratified that no honest ledger node has on disk.

**Small networks hide these too.** `hide-lists` cost 6.2 s on 400 validators. So `make test` guards the repairs with tests of their own, and not with these strategies.

## Attacks on fetching, shares and requests

Someone who had written none of the code read the documents and the code, but not this journal, and wrote these against `37ebf64`. All the figures are simulated, with 30% of stake attacking.

A figure is the worst wait in seconds, followed by the number of validators and of runs.

| Strategy | What it does | Before | Repair | After |
|---|---|---|---|---|
| `bury-transfers` | A faulty forwarder passes on a copy of a transfer among replays. The honest batch then counts as replays too, and a stuffed block owes it no place | 35.4 (2,000; 1), 26.8 (500; 1) | What a block owes no longer depends on which copy came first | 8.3 (500; 5), before the next repair |
| `pad-shares` | The same, while desks' own tiny batches use up their members' shares | 26.4 (500; 1) | [Padding excuses nothing](padding.md) | 4.6 (500; 3) |
| `starve-fetches` | Every honest candidate names batches that only its proposer has, while one relay uses up everyone's ration of repeated requests | 11.4 (500; 4) | Each answer earns its fetch two repeats | 5.6 (500; 1) |
| `skip-first-wave` | Gets a Request certificate with no failure, takes a few relays to the second wave, and wins there with an empty ticket. That earns the next certificate | 11.2 (500; 1), 10.8 (1,000; 1) | Only a wave that ran out on the relay's own clock excuses a ticket | 5.8 (500; 4) |
| `veto-blocks` | Keeps such a certificate secret, and shows it just as an honest candidate is being validated | 8.1 (500; 4), 6.6 (2,000; 1) | None aimed at it | 6.8 (500; 4), 6.6 (2,000; 1) |
| `outlast-canvass` | Gives each relay more private batches than its offer can list, so that every honest candidate is refused. It takes a member's key | **11.6** (300; 4) | [Tickets may pad](padding.md#who-is-held-to-it) | 6.5 (300; 4) |

The first two and the last meet blocks with room for 64 batches, or 200 on 2,000 validators. Runs of `bury-transfers` and `starve-fetches` on 2,000 validators after their repairs were cut off before they ended, so they give no figure.

These stayed under 8 s:

| Strategy | What it does | Worst |
|---|---|---|
| `veto-and-mute` | `veto-blocks`, by all the collectors | 6.9 (500; 4) |
| `veto-and-frame` | `veto-blocks` and `frame-proposers` | 6.8 (500; 4) |
| `starve-closing` | Ratifies a block whose batches few have, and uses up the ration of requests | 6.4 (300; 4), 5.7 (2,000; 1) |
| Not kept | `starve-fetches`, `frame-proposers` and `missing-batch` together | 5.2 (300; 1) |
| Not kept | Hides a batch that is within its share behind more than an offer has room for, with two members' keys, before padding excused nothing | 4.6 (100 and 300; 8) |
| `pose-as-strangers` | Every faulty leaf greets every relay in the name of a later epoch | 2.7 (500; 1) |

With 33% of stake, two runs each of `equivocate`, `spoil-seal`, `veto-blocks`, `skip-first-wave` and `bury-transfers` on 200 validators broke no promise of safety. The last waited 13.4 s, before padding excused nothing.

We only read, and did not attack, the links' quotas, guests, full relays, stand-ins and the watchdog. We found nothing there beyond the limits that [the protocol](../docs/specification/protocol.md#6-routing) states.

### What is still open

- **An attacker can make one height empty after each that a ticket has won** (`veto-blocks`).
- **A stranger that names another epoch is answered as a leaf would be,** and its nonce is listed. Under `pose-as-strangers` a relay sent 4.3 MB in a pair of heights.

## Guesses that failed

- **The three old attacks are dead.** A roll is signed, so a false one can only leave validators out, which opens an iteration early. Uplinks are drawn in secret,
  so `drop-votes` finds no leaves to cut off. Tickets keep `follow-proposers` from knowing whom to follow.
- **Winning leaves by making honest uplinks look late** (`capture-uplinks`). The adversary's share of uplinks rose from 41% to 47%, and it was all the uplinks
  of 1.4% of stake at most. It needs 3.4%.
- **The old ambush on the seal** no longer bites, since a closing block is sealed whatever became of its parent's votes. It took a second *ratified* block to spoil a seal again.
- **The first `spoil-seal` mostly failed.** It showed its secret block to the largest relays, who are the fallback collectors, and they told everyone. Shown to
  middling relays it spoilt every seal.
- **The first `slow-collectors` did nothing.** It held certificates 50 ms too briefly, so the timeout settled at 620 ms instead of growing. A feedback loop
  that an attacker feeds is harmless or unbounded, with little between.
- **Splitting relays over the lowest ticket** (`split-tickets`) costs half a timeout, and no more.
- **Small networks hide the attacks on processors.** With 300 validators `crowd-relays` cost nothing, and with 2,000 it cost 21 s. `make test` runs every strategy
  on 24 validators, which guards the logic and says nothing about those.
- **A model that is stricter than the code flatters it.** The simulator's stand-in for the mempool refused censors sooner than the real one does, which hid 2 s.

## On real processes

[The results on 2,000 validators](performance/earlier.md#under-attack) are the newest. What follows is the first run.

The bench has the strategies that need no shared keys ([bench.md](../docs/specification/workloads.md#misbehaviour)). This is the scenario `attacks` with 40 equal validators, 12 of them attacking, at
500 transfers a second on one busy machine. It is one run, at aff6a2d, before the repairs to consensus and most of those to the mempool. These attackers are not chosen by the schedule.

| For a minute | p99 | Worst |
|---|---|---|
| `equivocate` | 4.0 s | 6.0 s, at the change to `censor` |
| `censor` | 5.9 s | 9.1 s |
| `lie_in_roll_call` | 2.6 s | 3.7 s |
| `drop_votes` | 2.7 s | 4.6 s, at the change to `stuff` |
| `stuff` | 4.4 s | 4.7 s |
| `swamp` | 3.5 s | 5.2 s |
| `lie_and_flood` | 3.1 s | 3.4 s |

Equivocators later went toothless for a while: once relays could carry only leaves' votes, they were banned at once. The test in which 40% must manage a fork caught that.
`censor` used to propose empty blocks, which relays refuse at once, so it had stopped doing harm. It now names the fewest batches that they tolerate.

With 40% of stake and `relay_stake_percent` at 67, `forge` and `forge_results` do make a false block final, and every honest relay halts with an alarm before it reports that block final
(`TestEveryHonestRelayHaltsWhenFortyPercentForges`). At first, forgers who kept their block to themselves set off no alarm.

## Reviews and fuzzing

Two reviews were made against an attacker with just under a third of stake and one member's key, by reading the code and testing each suspicion. Their findings are in
[bugs.md](bugs.md). A later one gave it ten members' keys, an issuer's among them, against open trades, payouts, accounts, stamps,
statements and the ISO 20022 gateway. Another gave it a third of each table and the keys of retired validators, against changes of the table.

At `0cf6756`, `make fuzz FUZZTIME=5m` ran each of the 50 fuzz targets for five minutes. One found a crash in restoring a forged checkpoint, and one target was
itself out of date. Both were repaired, and then ran for five minutes more without a finding.

The fuzzers missed [two faults in repair](record-digest.md), because random bytes never make a plausible message. So `catchup/hostile_test.go` starts from each kind of valid answer, reply and request,
and changes one field at a time. `catchup/sizes_test.go` has honest peers serve records, batches, checkpoints, refs and listings that are one under, at, and one over what an answer holds. Neither has found anything more.

## What this doesn't show

- The simulator charges for signatures and for sending, but not for reading a message or searching a list. A flood of made-up votes is free there, and is not on a real relay.
- Its mempool is a model. `stuff-blocks`, `rare-batch` and the censors test that model's rules, and the mempool's own tests check the real ones.
- The adversary follows fixed strategies, and doesn't wait for the luckiest stretch of the schedule. Seeds stand in for that.
- It never restarts validators faster than they can vote again. That would stall the chain, with more than 30% away.
