# Each wait and limit of consensus, and the sum of the longest wait

[The protocol](../docs/specification/protocol.md) gives the rules that a validator must keep. This entry has the reasoning behind its timing, as it stood at `cac28be8`: what each wait guards against, the proof of the bound on a round, and the sum of the longest wait.
The sections have the protocol's numbers.

## Polling the clocks

A validator with a wrong clock would refuse honest blocks, and stop transfers as soon as an outage made the quorum need it. So while there is a quorum without it, it asks that quorum for the time.

1. A validator doubts its clock if that has jumped, is being corrected, or was over 2 s before the tip's time, or over an interval and 2 s after it, when the tip was ratified. It then sends a new nonce to the *pollsters*, once for each block of transfers and at once after a jump.
   Those are the first three relays in the order of that block's collectors. A leaf asks only those that are its uplinks.
2. A pollster that disagrees with an asker by over 2 s, or is asked by one that doubts a jump, gathers nonces for an eighth of an interval, and sends every relay a *poll*: its own time `t`, and the digest of the nonces. Relays pass that on to their leaves. Each pollster may take one such poll for each block of transfers.
3. A validator signs Timely if its machine's clock, and the old time if it doubts a jump, are within 1 s of `t`. The statement has the latest table, the height of that block, the pollster in place of an iteration, and in place of a block `SHA-256("tidewater/poll", u64 t, flag objects, digest)`.
   No signing rule concerns it. The pollster collects the votes, and sends the askers their sum when it passes a third of stake, and again at a quorum.
4. By [the assumption about clocks](../docs/specification/promises.md#assumptions), in a quorum one signer's clock was not slow, and one's was not fast. So the asker takes the true time to be at most `t` + 1 s + the time since it asked, and at least `t` − 1 s + the time since the answer came.
   It counts those by its monotonic clock, and widens the bounds by one part in 10,000 for drift, and by as much as a time daemon has slewed that clock (on Linux). **In all the rules above, its clock is then the nearest time within the bounds.** It never signs Timely by that time, so errors don't add up.
5. Once the machine's clock is set by over 1 s, the bounds are dropped, since the machine may have been paused, or the clocks that were polled may have been wrong too. A later poll narrows the bounds, or replaces them if it contradicts them.
6. If over a third of stake shows the time that the asker's clock has jumped to, the jump is no longer in doubt. The asker then goes by its machine's clock, which is all that the assumption asks of it.
7. A pollster *objects*, unasked, if its machine's clock is over 2 s later than the time by which it dates blocks, or if the tip is of a day that had ended by that clock 2 s before it was ratified. Its poll has that flag, its machine's time and no nonces, and a validator signs if its own machine's clock has reached `t` − 1 s.
   An objection bears out no jump and gives no bounds. So it doesn't replace the ordinary poll: a pollster may take one of each for a block of transfers. If its machine's clock is over 2 s from the time by which it dates blocks, either way, it takes the ordinary poll for its machine's time, whoever asks.
8. If over a third of stake signs for a time beyond one of the asker's bounds, it drops that bound. An objection undoes only the upper one, but for everyone: the pollster sends it to every relay, and they to their leaves. It counts until it is over three heights old. So right clocks that slow or fast ones outvoted count again, soon after they hold over a third.

A relay's ledger node is told the bounds, and keeps its own clock within them wherever it judges an expiry, a signing time, a token, a permit or a block's age.

A right clock is within the bounds, so nothing changes for it, and a network with right clocks takes no polls, unless a block is ratified late across a day's end. [spec/](../spec) proves that a poll makes no clock slow or fast that wasn't.

## 5. Timing

`T` is the iteration timeout, and most other waits are multiples of it. Package `waits` has each, with its reason. `T` lies between `iteration_timeout_ms` (600) and `max_iteration_timeout_ms`.
It is at least twice the shortest of the last five Ratify rounds, less the 400 ms that faulty collectors can add, and beyond 256 relays it grows with their number.
The *emergency wait* (`emergency_wait_ms`) stretches with `T`. Each emergency block doubles it, up to 16 times, and each quick height halves it again. With fixed waits, a slow network would make only emergency blocks.

**Opening.** A height of transfers opens one `block_interval_ms` after its parent's time, once the parent is seen ratified. A proposer could date its block ahead to keep desks waiting. So it opens no later than an interval after the parent was seen ratified, or an interval plus `T/4` after the last opening.

**Iterations never close.** Giving up on one only opens the next, and the lowest that succeeds wins.

1. The first `sequential_iterations` (1) open `T` apart. A relay gives up on one sooner if its candidate is unfit, if none has come after `T/2`, or if its proposer has not [checked in](#the-rest).
2. **Emergency mode** opens the rest of the wave. The winners of tickets propose in the order of their tickets, spread over `T/2`. One that has seen a lower ticket's candidate, or backed any ticket's, waits `T` more. For two or three lower ones it waits `2T`, and for four to seven `3T`, not counting those that it has refused. One that has found four fit doesn't propose.
3. After `T` and the emergency wait, 2.1 s in all, a validator requests the emergency block. A relay waits up to four times as long while its ledger node has judged none of the candidates that it backs, and for `T` after the first verdict, since the emergency block would wait for that node too.
4. A Request certificate starts the next wave, `T` later, in case validators disagree on the parent. The second wave waits twice as long, and so on. The emergency block keeps its parent's time, so the next height opens at once.

None of this happens within `T` of *taking up* a validated block, which means choosing it to ratify. A closing height has no timeouts.

**Validate and Check.** A relay *backs* a candidate by voting Validate, showing its outline to those of its leaves that have seats, and asking its ledger node whether to sign Check. A leaf validates what it is shown.
A relay backs one candidate of each sequential iteration. In emergency mode it backs the lowest that it has `T/6` after the first came, or up to `T/4` if that came from nearby. If that is unfit, it backs the next.
It backs a lower one that came late `3T/5` after the first was found fit, since the relays have probably split, and any other `T/3` after the wait that step 2 gives its proposer. If a verdict took over `T`, it signs Check no sooner than `T` after its last, so that rivals which waited for it aren't validated together.

**Ratify.** A relay ratifies the first validated block that it can, and shows it to its leaves, which ratify all that they are shown. After that it takes a lower iteration or an emergency block at once, but a higher iteration or a second closing block only after `T`.
It signs Execute as soon as its ledger node has executed the block that it has taken up. A validator saves a block with its Ratify vote: a leaf the outline, and a relay all of it.

**Attest and Seal.** A validator attests and seals each new tip, as far as the rules allow. At iteration 0 it sends only Seal, which counts as both. Above that, a proposed block gets only Attest, and a closing or emergency block both.

**A spoilt seal.** If two iterations are both ratified, those who ratified the lower one's closing block may not seal the higher one's. Its transfers then need the seal of a later block, and a faulty first proposer could arrange that at every height.
So while a closing block above iteration 0 has no seal, no iteration of the next height opens. Validators request that height's emergency block, which has no rival, if no seal has followed the attestation within `T/6`, and the block was ratified at least `3T/5 + T/6` ago. They also do so if it is not even attested after 3.9 s. [Every other wait ends too](bugs/bug-2-closing-block-never-attested.md#every-wait-and-what-ends-it).

**A block's time** is normally one interval after its parent's, and no later than the proposer's clock. So a late block doesn't put off the next.

- A full block is dated an interval back, so that the next height opens at once.
- If the chain's time has fallen behind, it jumps to an interval before the proposer's clock. Slow clocks refuse a jump, and the quorum may need them. So just after an emergency block, and in the odd iterations of emergency mode, a proposer goes no further than [its contents need](../docs/specification/protocol.md#3-blocks). Nor does it in the even ones, within eight heights of an emergency block.
- In a height that has stalled, and in the next, every candidate jumps, or what was sent during the stall could be dated from before it. A validator whose clock refuses those sends a Refusal. Others then request the stalled height's emergency block at once, and don't double the next emergency wait. A false Refusal costs one empty block.
- It is never before the start of the proposer's day.

**Stall.** Without a quorum nobody leaves the height. From `2T` after the opening, a validator repeats its votes every `5T/3`, and compares progress with a relay's anchors, or with each of a leaf's uplinks in turn.
Between a height's second and sixth second those waits stretch threefold, since repeats would make an overload worse. Memory and traffic stay flat, and the chain resumes by itself.

## 6. Routing

Relays are connected to each other, and each leaf to a few relays, its *uplinks*. Nothing is gossiped. Instead, votes go to a few relays, the *collectors*, which add them up into a certificate.

    candidate     proposer → every relay → those of its leaves that have seats
    vote          leaf → its uplinks → the collectors, and the anchors if those fail
    certificate   collector or anchor → every relay → its leaves

### The rules

1. **Votes go to the collectors.** A block has three rounds: what validates it, Ratify, and Attest with Seal. For each, `collectors` (2) relays are drawn. One that missed the last [roll](#the-rest) or has lost its link gets a substitute too, from further along the same order. Up to three more collect for regions that have none, so that a round takes one trip between regions and not two.
   The block's proposer collects the votes on its candidate, and any others that have had no certificate for `T/3`. It was alive a moment ago, and nobody knows a ticket's winner in advance. A closing block has its parent's proposer, and an emergency block the last one, if that had a ticket.
   A relay sends its own vote at once. It carries a leaf's only once it would cast that vote itself, and checks it first. It sends those in bundles 80 ms apart, or 160 ms after the third, but a vote that comes within 160 ms of its own leaves within 200 ms. While the relays of the last roll are short of a quorum, the first bundle leaves as soon as seven-eighths of the relay's leaves in its own region have voted.
2. **Whoever makes a certificate sends it to every relay,** and each relay tells its leaves. A drawn collector does so even if another made it, or a faulty one could silence it. A collector verifies only the sum of the votes, and looks for a false one by halving.
   Validate, Check and Execute certificates travel in their block's outline. A relay that has a certificate sends no more votes for it, but passes it on to a proposer with a ticket that lacks those votes.
3. **Votes that have had no certificate for `W` go to the anchors,** in an *appeal*. `W` is two-thirds of `iteration_timeout_ms`, or 400 ms. The *anchors* are the fewest of the largest relays without whom there is no quorum, about 30 of 200, so one is honest and connected whenever a quorum is.
   `W` doesn't follow slow rounds, or faulty collectors could earn a longer wait by answering just in time. Votes on the first proposer's candidate, and those that no receipt waits for, go to the anchors only with the repeats of a stall. For a ticket's candidate, `W` counts from the relay's own Check.
4. **A relay that is kept waiting asks, and its question stands.** With its appeal it sends the anchors a Sync (section 7), and an anchor sends one to every relay. For `2T` an anchor then sends those who asked each new certificate. A relay sends an anchor that asked the certificate in place of its appeal, or after an appeal to just two of them. Otherwise faulty collectors could show a certificate to a few relays, and the anchors would never get a quorum.
5. **Repairs keep one beat.** A relay's appeals, questions and repeats leave together, at least `W/2` apart. A beat takes along what would fall due before the next, so nothing is late.

### The bound

This section and the next assume the following. The figures are for the default parameters.

- The same 70% of stake is honest and connected throughout, and its clocks are right. The rest may do anything.
- A message between honest validators takes at most `δ` = 80 ms, including the work on it. That includes a ledger node's work on a block whose batches it has.
- There are at most 256 relays, none is [crowded](#crowded-machines) or short of [cores](#the-rest), and the table is not changing. So `T` is 600 ms and `W` is 400 ms. Rounds that keep to this bound don't stretch `T`.
- The quorum can do without the leaves whose uplinks are all faulty. They hold at most 1.6% of stake on average, or 1.9% if the relays hold only 70.3%, and a quorum can spare 3.3%.

A round begins when every honest relay has taken up what is to be voted on. Each honest relay has its leaves' votes within `2δ`, and has sent them on by `T/3`, which is 40 ms later.

**With the honest winner of a ticket as its proposer, a round takes at most `T/3 + 2δ`: 360 ms.** By `T/3` each honest relay has sent the proposer either all its votes or the certificate (rule 2). So the proposer has the certificate one `δ` later, and everyone has it after another `δ`.

**Whoever the collectors are, a round takes at most `W + 3δ`: 640 ms.** By `W`, every relay that lacks the certificate has sent its votes and its question to the honest anchor. If the anchor has the certificate, it answers them. If not, it has asked every relay, and there are two cases.

- No honest relay has been shown the certificate. The anchor then has all the votes, and everyone has its certificate by `W + 2δ`.
- Some honest relay has been shown the certificate. That relay answers the anchor, which tells those who asked, by `W + 3δ`.

Once the anchor has asked, its question stands for `2T`. So in the next round the second case costs no more than the first, and that round takes at most `W + 2δ`: 560 ms.

The second bound is not for the votes on a candidate, which make no appeal (rule 3). A candidate that fails only loses its turn.

### The longest wait

With censoring proposers, faulty collectors and a spoilt seal, **a transfer waits at most 9.8 s, and the turns of two tickets.** It must be within its member's share, and be sent to an honest relay that has no backlog.
The attacker may be the first proposer and all the drawn collectors at every height. It may waste its turns and its tickets, leave out all that relays tolerate, hold a block back until the last moment, withhold votes, show certificates to whom it likes, and spoil the seal.
What else it could do is [listed below](#what-the-sum-does-not-cover).

**An honest block is validated within 1.76 s of the opening, and its ticket's turn.** A ticket's *turn* is how long its winner waits in emergency mode before it proposes (section 5). The first proposer wastes `T`. One faulty relay with a lower ticket keeps the first honest winner waiting for another `T`.
The honest candidate travels for `δ`, and relays back it after `T/6`, or when emergency mode has lasted `4T/3`. That comes to 1.4 s, and the round of votes on the candidate takes 360 ms. Nobody has requested the emergency block by then.

| Step | At most | In the code |
|---|---|---|
| The transfer goes to a relay (0.06 s), which announces its batch (1.06 s), and every relay fetches that (`3δ`). A height that opens `T` later [owes it a place](../docs/specification/network.md#censorship) | 1.96 s | `mempool.announceAt`, `consensus.owedBefore` |
| The censor's height opens just before that on the relays that check its block. The others may be a round behind | 0.64 s | |
| The censor shows its block just before an honest one would be validated | 1.76 s | `consensus.nextTurn`, `mayBack` |
| The censor's block is ratified (640 ms). Its closing block is passed on through the anchor (`2δ`), and is ratified (560 ms). The next height is due by then | 1.36 s | `overlay.repair`, `consensus.nextSlot` |
| Every candidate must now take the transfer, so the attacker wastes its turns, and an honest block is validated | 1.76 s | |
| The honest block is ratified, and its closing block is ratified and attested | 1.08 s | `overlay.collectors`, `winnerToTell` |
| The seal has been spoilt, and validators give up on it | 0.10 s | `consensus.isSealSpoilt` |
| The emergency block is requested, ratified and sealed, with the same proposer collecting | 1.08 s | `overlay.proposerOf` |
| The receipt goes to the desk | 0.06 s | |
| **In all** | **9.80 s** | |

The table leaves out the first honest ticket's turn, which must be added in each of the two heights. Its length is a matter of chance, which the attacker can't foresee: 36 ms on average, and at most `T/2`. One time in forty, the two turns together use up the 0.2 s that remain of the 10 s.
In one height of 4,400, no honest relay wins a ticket at all, and an empty block costs another pair of heights.

The sum gives every trip the whole of `δ`, and most take less. [The journal](longest-wait.md#under-attack) has what attacks have cost in the simulator.

### What the sum does not cover

**The sum is no proof of the 10 s promise against every attacker.** By the same arithmetic, any of these takes it past 10 s. None can make an answer wrong.

| The attacker | Adds to a height | Played by |
|---|---|---|
| Shows a validated rival to a few relays at a time. Each of those relays then waits `T` before it backs or ratifies the honest block | up to 1.2 s for one rival | `distract-relays` |
| Holds the two lowest tickets, as in one height of six, or the four lowest, as in one of forty | 0.6 s, or an empty pair of heights | `waste-every-turn` |
| Has a lower rival ratified in secret, and shows that to replace the honest block | up to 1.5 s | `strand-leaves` |
| Keeps a ratified block's lists or batches from all but those who checked it. The other relays draw at random whom to ask, so the search has no fixed bound | 1.2 s in one simulated height, and more with a trickle | `hide-and-strand`, `dribble-batches` |
| Wins with a ticket of its own. Rounds then take 640 ms wherever it has both collectors, and the next height waits for the seal | 0.3 s a round, and the seal's round | |
| Has all of a round's collectors, and delays the seal but not the attestation, so that some validators request the emergency block, and keeps that certificate for later | an empty pair of heights | `veto-blocks` |
| Hides the transfer's batch as a forwarder, while many relays are busy, so that it is [announced only once it has missed a block](../docs/specification/network.md#forwarders) | 1.7 s | `bury-transfers` |
| Has a member's key, and shows batches to some relays alone, so that [the first honest ticket is refused](../docs/specification/network.md#censorship) | the second honest ticket's turn in place of the first's | `frame-proposers` |
| Is the desk's own relay | the time that the desk takes to [try another](../docs/api.md#the-go-client) | any, as it begins |

Nor does the sum count the time for which a client gathers an envelope, or hold while the set of those who are away keeps changing.

### Flat stake tables

*[Stand-ins](stand-ins.md) has replaced this rule, and works out the longest wait for such tables.*

With 2,000 equal stakes there would be 667 anchors, and one appeal would keep every machine busy for seconds. So if a table has over 128 anchors, which takes more than 256 relays, 16 *stand-ins* do the anchors' work at first.
The stand-ins are the first relays of an `order` by duty (section 4), whose seed is `H("tidewater/stand-ins", the hash of the last closing block)`. Their number doubles each time that a relay repeats its votes in a stall (section 5), and once it reaches the anchors' number, the anchors take over.

**The bound above does not hold for such a table.** With 30% of stake faulty or away, the first 16 are all among it once in a million pairs of heights. An attacker can't pick its validators to suit the draw, which nobody knows a pair of heights ahead.
But a faulty proposer can try out blocks. About a million tries give it the first 16, and the square of that the first 32. Each such step costs the next pair's rounds one repeat, of about a second, where the attacker has their collectors too.

### Crowded machines

An appeal costs about 30 times the packets of a round, so overloaded validators that took each other's slowness for faults would [have time for nothing else](overload.md#timeouts-that-made-work).
A validator therefore asks the kernel for its *slowdown*: how many times longer its work takes than with cores to itself. That is 3 to 5 on a shared machine with cores to spare, and 11 to 15 on one that is nearly full.

    W = max(400 ms, 2C/3, (20 ms + 0.1 ms × relays) × slowdown)
    C = T × min(4, max(0, (slowdown − 6) / 2))

Its other waits before it sends or repeats anything stretch with `W`, but `T` doesn't, so an absent proposer costs no more. `C` is the *crowded wait*, for ledger nodes, which have a lower priority and so are late long before a round is.

- For `C` after it has backed a height's first candidate, a relay proposes no rival and backs no higher ticket, unless its ledger node refuses that candidate. If `C` is over `T`, the turns of tickets count from the end of that wait, which a height pays once.
- It requests the emergency block up to `C − T` later, and repeats nothing before `T + C`.

So on a crowded network a proposer that withholds its batches can waste `C` in place of `T`, and faulty collectors of five Ratify rounds in a row can raise `T` to about 2.9 s. [The journal](bugs/bug-77-collapse-on-crowded-machines.md#what-kept-it-going) has the figures.

### The budget

No peer can make an honest validator send, read or verify without limit. It signs or carries votes only for blocks that it has itself been shown and has taken up. Those are at most two for each iteration that has a proposer, about 15 in a wave,
and one closing block for each of them. A healthy pair of heights has 7 statements. A height has no fixed length, so each limit has two parts: a number of messages that may be sent at once, and a number more for each second that passes.

| On one link, an honest validator sends | At once | In each second |
|---|---|---|
| any one vote: to a collector, to an anchor, and again in a stall | 3 | 1 |
| bundles of votes for one statement, unless it is searching for a false vote | 5 | 19 |
| one certificate, block or candidate, to a peer that has asked for nothing | 2 | 0 |
| the same, in answer to a relay | 26 | 9 |
| the same, in answer to a leaf | 8 | 2.3 |
| Syncs | 16 | 8 |
| requests for one block | 4 | 5 |
| one roll, check-in or digest of nonces | 3 | 2.5 |

**Trouble makes no more work than a fixed budget,** however old a height is. For this a relay's peers are the other relays and twice its usual leaves, and a leaf's are its uplinks and four spares. For checks, all other relays count as eight peers.

| For each of its peers, an honest validator | At once | For each height | In each second |
|---|---|---|---|
| sends packets | 16 | 6 | 5 |
| checks signatures, unless some are forged | 40 | 3 | 2.5 |

**A relay serves only the leaves that are entitled to it** (section 4), and four others, its *guests*. So unless it is a guest, a faulty leaf's vote is checked and carried by about 16 relays, however many it is sent to, and
even if every leaf is faulty a relay has only about four times as many as usual. Any other leaf is a *stranger*: the relay drops what it sends, unless that is about another epoch, and sends it nothing.

**Every link has a quota.** Nothing can stop a faulty peer from sending, but a validator need not read. Once a peer has used up its quota, each of its messages waits until there is room for it, and when the sockets are full TCP holds the peer back.
Nothing is dropped and nobody is banned. A message counts once, and once more for each 4 KB.

| From one | A validator reads at once | For each height | In each second |
|---|---|---|---|
| relay | 768 | 24 | 20 |
| leaf that it serves, or that is entitled to it | 384 | 8 | 20 |
| stranger | 96 | 0 | 0.5 |

An honest peer stays well within its quota. One whose quota becomes smaller earns at the new rate, but may still save up as much as before, since it may not know yet. If a validator has heard from nobody for over 6 s, as when it was paused, honest peers' messages may have piled up. So it then reads at once as many messages as the quota allowed for that whole time.

A validator verifies each thing once, however often it comes: a certificate, a candidate, and on a relay each leaf's vote. A collector or an anchor also verifies one sum for the certificate and one for the roll.
A ledger node that catches up in bulk gets proofs by no message of consensus, and verifies each of their certificates once more for itself.
Only what is false costs more, and its sender is then banned. What a faulty peer repeats is dropped unverified.
A relay keeps a peer's votes for at most 96 statements. Once it has votes for 1,024 statements, only 6 of a peer's may be ones that it doesn't know to be real.
And it keeps at most 8,192 votes from another relay, or 192 for each leaf that the other usually has. Beyond that it drops the oldest, first of statements that it doesn't know to be real.

The simulator's tests hold every honest validator to these tables, and to those checks, under every attack (`internal/lab/sim/budget_test.go`). Any simulated run fails if an honest validator exceeds its budget of work, or its message has to wait for a quota.
[The journal](anchors.md#under-attack) has the most that any validator did in a pair of heights, on 2,000 of them.

### The rest

**Bounds on a relay's work.** A relay checks at most 128 leaves' votes together, the largest stakes first, and rests after each failed check. From each leaf it answers about one Sync and one request for a block a second.
It may pass on leaves' votes but not other relays', so no faulty relay alone can give a collector what looks like a quorum.

**Uplinks.** Each uplink must send its leaf every closing block's seal, and one that stays silent is replaced. A leaf can't tell which uplink drops its votes. So it adds a spare, up to four, at every third repeat in a stall, at each emergency block, and at each height while over three ratified blocks lack a seal. Every 16 intervals it gives up its oldest.
It speaks at least every 2 intervals, and is served until it has been silent for 5. A leaf that has just started waits at random before it calls a relay that expects over 64 leaves: up to 10 ms for each further leaf, and 4 s at most.

**Full relays.** On a steep table a few relays are drawn by 400 leaves or more, and every quorum needs those relays' own votes. A relay has *enough cores* if it has one for every 64 leaves that the table's largest relay gets. It then turns no entitled leaf away, and [the bound](#the-bound) is for such relays.
One with fewer takes 64 leaves a core, and answers further leaves with Full, so that they draw again. It sends Full to the other relays too, which *spare* it for 30 s: others collect and take appeals in its place, and it gets only every second repeat.
A leaf comes back, with a Sync that *insists*, only if no uplink answers or the relay sends Recall. A relay recalls the missing leaves, 80 a second for each core, once a round has lasted `2T + W` with enough relays' votes.
A leaf that has lost every relay to which it is entitled makes every second draw among all relays, as a guest. Faulty leaves can take all the room for guests, but 70% is still a quorum without such a leaf.

**A leaf that has been frozen** for 2 s reads for 200 ms without acting, and then takes the newest certificates first, so that it verifies and signs nothing for heights that are long final.

**Check-in** (`roll_call`). A sequential proposer tells every relay that it is ready, once its ledger node has executed the last block of transfers, and again `T/3` before the opening if there is time. One that doesn't is skipped.

**Attesting a proposed block** holds up no receipt. So a relay lets its leaves' votes for that wait `2T/3` before it checks them, and a leaf that shares its cores signs only if the closing block is not ratified within `2T`. With much stake away, a block is thus often reported final without having been reported attested.
A relay that shares its cores tells its leaves of attestations and seals a sixth of an interval after the last, when the receipts have been given.

**The roll.** After each closing block, the collectors send all relays the sum of every vote for it, late ones included. It shows who is present, and no vote depends on it.

**Missing blocks** are asked for by hash: from the peer that named the block, and then from 20 relays at a time, drawn in secret and mostly among its signers. A validator needs only its tip, and skips to the newest block that it can prove final.
Its ledger node needs every block, and [catches up in bulk](../docs/storage.md#catching-up) if it is over a pair of heights behind, or has got no nearer for an interval. A block may be final before any ledger node has stored it, so a relay keeps each that it has ratified until its own ledger node has, or for 1,024 heights.

## 8. Coming back

The signing rules hold only if a validator remembers what it has signed, which it keeps in its *signing record*. But it can't tell an old disk from a current one. So after **every** start it follows the chain without signing,
until it knows that signing is safe. It draws a *nonce* of 16 random bytes, and sends Sync until someone answers: a leaf to its uplinks, and a relay to all its peers.

- **If the chain is moving,** the validator has its nonce put into a block. When it sees a Ratify, Attest or Seal certificate on that block, of height `h`, it signs from `h+2`, whatever its disk says.
  This is safe because the block was ratified after the start, so anything that the validator signed before the start is at height `h+1` at most.

  Once in each interval, a relay lists its own nonce and those of its leaves, and sends the digest `H("tidewater/nonces", varint count, the nonces)` to the other relays. The first such digest goes to the next proposer alone, if that proposer has checked in. Proposers put these digests into their blocks.
  A relay may send one more digest for each block, of a list that holds only [an observer's nonce](../docs/observers.md#running-one).
  A relay refuses the second block in a row that leaves out its digest. A relay that has just restarted may not vote yet, so it can't refuse a block that leaves out its digest. If that happens, it sends its nonce to other relays, which put it in their own digests and can refuse on its behalf.

  None of this waits for a ledger node. A validator is caught up when it has the newest certificates. It signs Check and Execute only for children of blocks that its ledger node has executed, so never from a ledger that is stale.
- **If the chain has stalled,** it may be waiting for this very validator, which therefore relies on its signing record and votes. It takes the chain to have stalled when a peer has answered it, and it has seen no new height for
  an interval plus `T`. The record has a *floor*, the height from which it is complete: 0 for a new validator, and `h+2` for a record that was begun afresh as above.
- **If the record is missing, corrupt, copied or contradicted,** it waits for the chain to move, and says why. [storage.md](../docs/storage.md) says how an old copy is noticed. A record is contradicted by a Reminder, a certificate or a candidate with a
  signature of the validator's own that the record lacks, or by such a proof from its ledger node. One with a key that it has replaced doesn't count. If that comes after it has begun to rely on the record, it stops again. If the chain doesn't move, only `tidewater override-record` ends that wait. After an override, any votes of the validator's own that peers show it are added to the record.

Two limits can't be designed away:

1. Stake that votes after an override, or on a record that was rolled back [with its whole volume](limit-snapshots-of-a-machine.md) and that no reachable peer contradicts, **counts within the faulty third**. Never restore
   the signing record from a backup.
2. Stake that waits for want of a record [**counts as offline**](limit-lost-records.md).

### A fork

If the first limit is passed, two chains may be final. Whoever sees that makes a proof, and every validator, ledger node and observer that has checked it raises [the alarm](../docs/recovery.md#an-alarm), and stops signing and answering.

    fork = certificate lower, certificate higher, varint count, that many headers, varint count (0 to 2), each: bytes change

Both certificates are seals, and are not held to their tables' terms. They conflict in one of three ways:

- The headers lead down from the higher block to the height of the lower, where there is another block. For seals of one height there are no headers.
- The higher is of an earlier electorate, which no block's descendant is.
- They are the seals of handovers whose two changes replace the same table.

In the first two ways the lower may be a handover's seal, and come with its change, so that a chain which never had that change can check it.

Each seal must also be *credible*: its signers who still have the same keys must hold a third of the latest table's stake. So retired keys can't make a proof, and a true one outlasts most changes of the table.
A validator takes no other certificate of a retired table, and a ledger node takes such a block or checkpoint only once relays with a third of stake have sent it, or it has waited 8 s for them and for a later checkpoint.

**Finding it.** A validator compares the seals that it is sent with its own, and a ledger node the blocks that it fetches. A validator that skips blocks can't compare, so it sends its last seal before them, as a Landmark,
to its uplinks or the other relays, whose ledger nodes look it up. A rival handover comes with an [introduction](../docs/specification/network.md#introductions).

**Spreading it.** A validator that halts sends the proof to all its peers, and then stays up. It answers any message with the proof, once a second at most, and puts it in its introductions. Its ledger node gives it to any observer that calls.
A peer whose proof fails gets no second try. If it names an unknown table, the peer is asked for an introduction. A validator that was away may not know that the proof's table has retired, so it goes on asking for introductions, and withdraws the alarm if their handovers discredit the proof. So does its ledger node, which is started again for that.
An observer asks every relay for its handovers before it believes one. When it halts for a proof, and at each start after that, it shows the proof to all relays that serve observers.

## 9. Changing the table

An **epoch** is a stake table with its keys, parameters and protocol version. A **change** makes the next epoch, and the ledger proposes one at a time.
[governance.md](../docs/specification/governance.md) says who may ask for one, and [receipts.md](../docs/specification/receipts.md) has the bytes. This section says how a change takes effect while blocks keep coming.

The table can't simply switch at some height. The signing rules work because any two quorums of neighbouring heights share an honest validator, and quorums of two
different tables need share nobody. So for a while both tables vote. Those who vote on a block are its **electorate**: one epoch's table, or two **jointly**.
A joint certificate is still one bitmap and one signature, and its signers must be a quorum of each table. A validator whose key changes signs it with both keys.

Each header names two electorates. One is its own, which a block of transfers shares with its closing block. The other is the *next*, which votes on the following pair of heights.
Only a proposer can make the two differ. Its block must then carry a *transition*, which is the certificate that justifies the difference. Every validator checks the transition, leaves included.
At its quickest, a change takes these five pairs of heights:

| Pair | Voted on by | What happens |
|---|---|---|
| 1 | the old table | Executing the block **proposes** the change, and the closing block's header has its hash. Once that is sealed, validators fetch the change, check it, and sign Ready. |
| 2 | the old table | The proposer **starts** the change. Its transition is a Ready certificate, and it names the joint electorate as next. From here on the change can't be withdrawn. |
| 3 | both | The first joint seal, with its header and the change, is the **handover**. It proves the new epoch to anyone who knows the old one. |
| 4 | both | The proposer **retires** the old table. Its transition is a joint seal of a lower height, and it names the new table as next. |
| 5 | the new table | The new parameters and version apply. |

No block waits for any of this. If a proposer has no transition to offer, or leaves it out, the electorate stays as it is for another pair.

**Why it is safe.** Any two rival blocks have a table in common, and need a quorum of it. If they differ on whether the change has started, both need the old table's quorum. If they differ on whether the old table has retired,
both need the new one's. It can't happen that one rival is voted on by only the old table and the other by only the new, because retiring takes a joint seal, and every later ratified block descends from the sealed one.
A validator has one signing record for all epochs, so the three rules hold between any two of its votes. This needs under a third of *each* table to be faulty.
While both vote, the chain needs a quorum of each to be connected.

**Ready.** A change must not start until the new table's validators are able to vote, since the chain would otherwise wait for them. So a validator signs Ready only if it has checked the authority
of every amendment itself, holds its new key, can follow the new version, and has the ledger if the change makes it a relay.

- The Ready certificate needs a quorum of each table. A quorum of the new table alone would not do, because a validator that lacks its new key can't sign a joint certificate at all, and so is missing from the old table's quorum too.
  New parameters need 90% of the new table. A new version needs all of it but the 3.3% that 70% of stake can spare and still be a quorum, since a validator without the new build can't vote under it, and those who signed may fall silent.
  Either may have an earliest height.
- Validators sign Ready afresh after each closing block's seal. So stake that has gone away, or gone back to an older build, stops counting within an interval.
  No validator signs Ready for a seal that may be older than its own start, so all the signers of one certificate were running at the same time.
  A certificate is good for 8 heights, and an honest proposer uses only one from the last two seals.
- Collectors report the sum of the Ready votes in a Roll message, however small it is, and relays pass it on to their leaves. So every node can show how much stake is ready.

**Stragglers.** A Ready vote may be a lie. Faulty stake could sign it, start the change and fall silent, and the chain would then wait for honest validators that are still fetching the ledger.
So relays put off starting a change while there are too many such *stragglers*. There are too many if either of these holds:

- Under 90% of the new table has signed Ready.
- New relays that have not signed hold over 3.3% of either table. That is all that 70% of stake can spare and still be a quorum.

While that is so, a relay won't sign Check for a block that starts the change, until 13 block intervals have passed by its own clock since it checked the change. An honest proposer waits half an interval more.
By default that gives a new relay 30 s to fetch the ledger before any desk has waited 10 s. A shorter block interval gives it less.
The wait must have an end, or a faulty new relay could block the change: see [the limit](limit-slow-new-relays.md).

**Roles.** In a joint electorate the old table's parameters, proposers, committees and collectors apply, and the relays are those of either table. A Check or Execute certificate needs its share of each table's stake.

- A leaf that a proposed change makes a relay joins the relays at once, and goes on voting while its ledger node fetches the ledger. It signs Ready only when that is done.
- The new table, or a new key, may end a leaf's entitlement to some of its uplinks. The leaf then adds new uplinks at the handover, which is a pair of heights before it needs them. It keeps the old uplinks until the last joint pair is sealed.
- A relay that the change makes a leaf gives up the ledger once a block of the new table is final. A validator that the change leaves with no stake signs nothing. It leaves as soon as a block of the new table is ratified, since its peers hang up on it when that block is final.
- A change of role is no restart. The validator starts its routing afresh, and repeats its latest votes. The signing record and the right to sign (section 8) carry over.

**Sleeping through changes.** A Sync says which epoch its sender knows. If that is an earlier epoch, any validator answers with all the handovers since then, even a validator that is now a leaf. The validator that was away checks them one after another.
That validator then takes up the role that the latest table gives it. If the chain is in a joint electorate, it learns which change from the newest sealed header. If every relay that it knew has been switched off, it needs one peer's address, as a newcomer does.
Each validator has a handover on disk before it sends any later vote.

A false handover can take a second to refute. So a validator looks at handovers only while it is returning or its height is overdue. It checks one peer's handovers at a time, while it goes on voting. It takes the peer with the largest stake first,
and gives a peer that sent a false one no second try. It sends changes and handovers at a bounded rate. But after a change is proposed or done, each peer's first request for it is answered at once.

All this assumes that a table stays under a third faulty for ever. [security.md](../docs/security.md#what-a-retired-table-could-forge) says what a retired one could forge otherwise.

## How this relates to other designs

**Dusk's Succinct Attestation** gave us the shape: iterations with a sampled proposer and committee, an emergency mode in which they run in
parallel, an empty block on request, and the rule that the lowest iteration wins. There, committees decide and voters hold no locks. Here a committee only filters,
and all stake decides under signing rules. [protocol.md](../docs/specification/protocol.md#10-where-we-differ-from-dusk) lists each difference, and
[the journal](signing-rules.md) gives the reasons.

**Tendermint**, as in CometBFT, also has all stake vote twice. Ratify is much like its prevote, and a Ratify certificate like its *polka*. Seal is much like its precommit.
But Tendermint decides each height before it starts the next, its validators leave a round for good, and a lock gives way to a *later* round. Ours build on a block
as soon as it is ratified, keep every iteration open, and give way to an *earlier* one. That is what lets iterations run in parallel, and why attested and final are two things.
Both put a block's results in the next header. CometBFT gossips every vote to everyone, which is what limits its number of validators.

**HotStuff** sends votes to one node, which returns a single certificate, so that traffic grows only in proportion to the validators. It also separates the rules that keep it safe from
a pacemaker that keeps it live. We do both. But its leader both proposes and collects, so a dead leader costs a view. Our proposer is only one of three collectors, and the anchors stand behind those.
As in chained HotStuff, a certificate on a later block makes earlier ones final.

**Narwhal** showed that transactions should travel ahead of consensus, in batches, so that a proposal is a list of digests and no leader's bandwidth is the limit. Our mempool does the same.
We have neither its certificates of availability nor its graph of them. The Check certificate says that ledger nodes have a block's batches on disk. It is gathered while the committee votes, so a ratified block is available without a round of its own.
The price is that a proposer can name a batch that others lack, and lose its iteration by it. And it can leave a batch out, so relays refuse a candidate that censors.
