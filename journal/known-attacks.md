# Every attack that we know of

[The page on security](../docs/security.md) had grown to 5,600 words, most of them a catalogue of attacks that cost time or privacy, and never a right answer. It now says what a desk or an operator must know.
This entry keeps the catalogue as it stood at `cac28be8`. Most of it was found by reading, and some figures are from format 1. The attacker is the one of that page.

## Who checks what

| | Certificates | Desks' signatures | Results | If a block is false |
|---|---|---|---|---|
| A desk | those of its receipts | no | no | it can't tell |
| A validator | yes | no | no | it can't tell |
| A ledger node | it takes its validator's word for them if they share a machine, and checks all others | yes, except in blocks that it fetches when they are final already | yes, except in blocks that snapshot sync skips | it halts once the block is ratified |
| An [observer](../docs/observers.md) | yes | all, from the first block | all, from the first block | it halts rather than show it |

So a receipt shows that a quorum signed, and that ledger nodes with *the ledger share* of all stake vouch for the desks' signatures and the outcome. That share is the [core relays'](../docs/specification/protocol.md#1-validators-ledger-nodes-and-heights) stake, less the third that a quorum can spare, and at least over half of all relays' stake. Validators check neither: they sign any block for which
that many ledger nodes have vouched. **Forging a transfer or a result therefore takes 41.7% of stake** by default, and never less than `check_stake_percent` (37%). The genesis can ask for more with that parameter, which then takes more relays. More relays by themselves buy slack. In an outage, most of the ledger nodes that remain must keep up:

| `relay_stake_percent` | Ledger nodes, of the bench's 2,000 validators | The ledger share | Of the ledger nodes that are left when 30% of stake drops at random, how many must keep up | The same, if all the stake that drops is relays' |
|---|---|---|---|---|
| 75, the default | about 200 | 41.7% | 79% | 93% |
| 75, but stakes are so even that `preferred_relays` stops the relays at 70.3% of stake | 200 or more | 37% | 75% | 92% |
| 80, with `preferred_relays` at 256 | 256 | 41.7% | 75% | 85% |
| 90, with `preferred_relays` raised | about 570 | 45% | 71% | 75% |
| 90, with `preferred_relays` raised and `check_stake_percent` at 56 | about 570 | 56% | 89% | 93% |

`check_stake_percent` can't be less than 34, which is over the third of stake that the promises allow to be faulty. A bad build that most ledger nodes share gives wrong receipts too, and [those stand](../docs/recovery.md#a-bad-upgrade). Making two different blocks final takes over
a third of stake at any setting, and no checking prevents it. An observer halts if it is sent both.

**Only that same share of stake is sure to have a block's contents.** The other ledger nodes usually have them at once. But the chain doesn't wait for them, so they may lack any number of blocks, for as long as they are down or cut off.
If every ledger node that vouched for a block is malicious or loses its disk in that time, desks hold receipts for a block that no ledger node has. A lost disk counts with the malicious stake: if 30% of stake is malicious, another 11.7% must lose its disks.
[No protocol that goes on with a third away can do better](limit-copies-of-a-block.md) with the core relays alone. Nothing is reversed, and the chain stops until [a copy turns up](../docs/recovery.md#lost-blocks).

**A member with its own observer is never given a false result, whatever stake signed it.** The observer's alarm makes the forgery known. But it doesn't undo the forgery, and desks that
use the forgers' nodes do get receipts for the false results. Forgers can also keep the false block from an observer, which then stalls without an alarm of its own.

## What a retired table could forge

The promises assume that under a third of each stake table is faulty. A signature doesn't say when it was made, so someone who gets an old table's keys years later can still sign as that table.
The promises therefore also assume that a table's keys stay secret, or are destroyed, after it retires.
Validators that have left have less reason to take care. Suppose that someone gathers the vote keys of over two-thirds of an old table, counting those that are still in use.

| Against | They can | They can't |
|---|---|---|
| a verifier whose [handovers](../docs/specification/receipts.md#handovers) reach past that table | forge any receipt for a block within that table's [term](../docs/specification/receipts.md#terms), which is the heights and times at which it was in force, and any statement of that time or before. With a forged key receipt, they can show a key of their own in a true instruction's authorisation. | sign for a later height or time, replace a key that is in the genesis file, or make the verifier accept a different succession of tables. Once the table has been retired for 33 days, they can't forge the outcome of a new instruction, whose signing time gives it away. |
| a verifier whose handovers stop at that table, or that has only the genesis | forge anything, and hand over to a table of their own, after which the verifier refuses the true chain | |
| a validator or its ledger node that was away, and has the later handovers | nothing, while honest relays answer it, unless a third of the present stake has signed with them | halt it, or have it follow a false block |
| a ledger node that is filling a gap in its history | have it store and serve false old blocks for as long as that gap, or a later one, lasts, and be banned for passing them on | [leave any in a history that is whole](../docs/storage.md#when-something-is-wrong) |
| a validator or ledger node that has yet to hear of those handovers | halt it until it does. If they are the first to answer it, they can [show it a false chain](limit-retired-keys.md), and its ledger node then halts alone when it meets the true one | |
| an observer that has the later handovers | nothing, unless a third of the present stake has signed with them | have it follow a false block |
| an observer that has yet to hear of them | halt it, with a rival handover. If no honest relay answers it within 5 s, they can [show it a false chain](limit-retired-keys.md) | halt a node that has those handovers through it |

- **Keep `handovers.json`, and keep it up to date.** The clients do, whenever they run. A desk that only verifies offline should run `tidewater handovers` before it relies on a receipt. A receipt that
  verifies does not show that the file is complete.
- **A new desk, or one that has been away for long, should compare its last epoch's id** with that of someone it trusts. `tidewater handovers` prints it. The client believes the first valid handover
  that it is shown, and can't tell a forged succession of tables from the true one. The same goes for a new node.
- **Distrust an old receipt that you have just been given,** if the keys of the table that signed it may have leaked. Only that table's signatures vouch for the receipt: the later handovers don't confirm it. Ask an archive for the block of that height, and compare hashes.
- **Destroy a vote key once its replacement is in force,** and when a validator retires.

A client talks only to the network keys of its latest table, so a stolen network key is of no use against a client that has seen that key replaced.

## What doesn't

**Privacy.** Every relay sees every instruction and position. **So does every observer**, since it couldn't check them otherwise. Once one relay serves
observers, any member can run one and read all other members' affairs. That is why no relay serves observers until the operators allow them. Smaller things leak too:

- Whoever holds a signed instruction can get its receipt.
- Anyone can learn who is a member, which members are being held back for flooding, and roughly how many outcomes a block has.
- Whoever holds a member's replaced key can test guesses at the trades that were signed with that key. By timing a node, it could also [confirm an exact guess](bugs/bug-147-expired-then-rejected.md) at an instruction that expired.
- By sending something to another member's account, a member can learn whether that account is open, and whether it takes [unsolicited](../docs/specification/ledger.md#accounts) bonds.
  If it does, a bond's issuer can measure how much of the bond the account holds, by issuing more into it until the position overflows. The account's member gets a receipt of every such try.
- An issuer can [measure the sizes of its bond's holdings](../docs/specification/payouts.md#steps-and-receipts) with tiny coupons, without learning whose they are. Every holder gets a receipt of each coupon.

**Desks' signatures** are checked and kept only by relays and observers. A receipt doesn't hold those signatures. It shows only that a quorum saw a Check certificate, and so that an honest ledger node found the signatures right.
Archives keep all the signatures, and an instruction's parties can fetch its signatures as an [authorisation](../docs/specification/receipts.md#authorisations). An authorisation also reveals the receipt of each signer's admission or key replacement.

**Answers without proof,** such as a rejection, the newest positions, or that a ref is new, are believed only from a node of the desk's own, or from nodes with a third of stake: [trust.md](../docs/trust.md) lists them all.
Only a [statement](../docs/specification/receipts.md#statements) at a checkpoint proves positions. Nodes that have rejected an instruction still hold it, signed, so it can settle until it expires.
Send a corrected one **under the same ref**. Only a receipt tells you for certain what became of an instruction.

**A stolen key** of a [user](../docs/keys.md#users) gives the thief that user's rights until it is revoked. A member's own key, unless its policy asks for several roots, lets the thief move the member's assets, and replace the key with one of its own. Operators can suspend the member, but they can't give the member a new key, because the thief can object to that.
Enough operators can [take over the network](../docs/security.md#whom-you-trust), and any issuer can claim an ISIN that nobody has issued yet.
An issuer and enough operators together can [repay](../docs/specification/payouts.md#who-approves-a-repayment) that issuer's bonds at any price. They can also freeze the bonds, by a repayment whose payment date is far off.
Until the repayment is `paying`, the operators can [end it](../docs/specification/payouts.md#when-its-authority-ends), and so can any signer, by revoking its key.

**Floods.** There are no fees, so sending many instructions costs a member nothing. To keep one member from crowding out the others, members [share blocks by weight](../docs/specification/network.md#overload). A faulty relay can put *replays*, which are copies of members' earlier instructions, only in [its express lane](../docs/specification/network.md#lanes).
The next figures are from before `9b37551`. On 16 validators with half a core for each relay, ten members flooding together made the other members wait 7.9 s at worst, and replays from 30% of stake made them wait 3.2 s ([journal](floods.md)).
On 2,000 validators the worst waits were [up to 9 s](performance/earlier.md#other-loads) for the flood and 5.3 s for the replays. None of the following makes an answer wrong, but **the 10 s promise does not hold against all of them**.

- A flood keeps blocks full, and full blocks follow each other at once. So it keeps every relay as busy as it can be, and fills disks at that rate. Other members
  then wait a few times as long as a relay takes to process one full block. Set `max_block_bytes` to what your smallest relay checks in a second.
- A faulty relay can have each other relay read an eighth of a block in vain, and then one message every 2 s. By giving the same batches to many forwarders, faulty relays can get honest ones told to stop, so that batches must be fetched.
- If a flood leaves relays' machines [short of processor time](../docs/specification/protocol.md#crowded-machines), the relays wait longer for the collectors of votes before they turn to others. A round of votes whose three collectors are all faulty then takes that much longer. A faulty proposer whose candidate is not refused can waste up to 2.4 s of a height, in place of 0.6 s. Faulty tickets add 0.6 s as usual, and that much again whenever the number of the lowest tickets that they hold doubles. Faulty relays that collect five rounds of Ratify in a row can raise that 0.6 s to about 2.9 s, until the next quick round.
- If a member sends through the same client as a flooder, it [can be held back](bugs/bug-184-quiet-members-behind-a-file.md) when relays turn that client away.
- Whoever holds a member's signed instruction can fill a node's [places for further copies](../docs/specification/api.md#limits), and so can validators with petitions. That keeps no instruction out: a desk whose own is such a copy, or a petition, asks again for its receipt every half second.
- With members' keys, faulty relays can have every relay hold six blocks' worth of batches, and one more batch each. The operators can suspend those members.
- Any relay can claim to be an archive. That silences the alert `NoArchive`, and makes the others keep [up to twice their history](../docs/storage.md#size).
- Every instruction that a member sends, even a suspended member, adds to every archive for ever.
- Each account and position takes memory on every relay, up to its member's [quotas](../docs/specification/ledger.md#accounts). By default each of 180 members can take about 55 MB, with its open trades. That is 10 GB if all of them do, and each later member adds as much. The [spare room](../docs/specification/lifecycle.md#rules) for open trades adds up to 2 GB, of which one member can take 240 MB.
  **No quota bounds the positions that payouts make.** Their cash is never refused, so issuers can add a position for each holder's account and each currency, and the holder's quota grows with them.
- Hundreds of leaves acting together can take most of a relay's time: each has a rate limit, but no limit covers them all.
  A faulty relay can also make another hold about 1 MB of made-up votes, or 20 KB for each leaf that it usually has.
- A proposer whose iteration is open can have relays fetch and store a full block that is then refused.
- The API shares its limits fairly among IP addresses, so an attacker with many addresses can take most of them. The memory for its connections and calls is [bounded](../docs/specification/api.md#limits), from a caller's first byte, though that leaves out the kernel's buffers, which can take some megabytes for each of 1,024 connections.
  All work for callers but taking in new instructions has one budget, of about a quarter of a core. Its prices are estimates: reading old blocks and receipts, and making listings, cost more than they pay, and are bounded by members taking turns. So does refusing a call that finds no place: a stranger who holds every place and floods the node gets 900 to 1,250 refusals a second, and takes up to 0.44 of a core. Accepting connections can take another half of a core at each port.
- **A newcomer can't be told from a stranger before its handshake.** So a stranger's connections make new ones wait, at its own address or if it has hundreds of addresses: for up to 3 s, or longer on a busy machine. One that holds all 1,024 [keeps out](bugs/bug-111-newcomers-at-a-strangers-address.md) new connections from its own address. Over 5,000 calls a second overflow the kernel's queue at any port, and other callers then have to try again. None of that touches a connection that has proved a member, or a link between validators, unless its address has the most connections of a full API.
- At a port for peers, a validator's first message shows a [pass](../docs/specification/network.md), which gets its handshake a place of its own. A flood can evict it only if that message takes 0.1 s longer than the call. Whoever has seen a pass on the network can use up that validator's place at that one node, or at every node if it is a pass for introductions. The validator is then a stranger there. A caller whose key the node doesn't know yet shares 512 places and 250 handshakes a second with strangers.
- A lying relay can make a client hold [about ten times](bugs/bug-61-answer-of-empty-elements.md) the 8 MiB of a listing that it keeps (32 MiB in TypeScript), or more if the true listing is longer.
- Sixteen members together can take all of a relay's [places for observers](../docs/observers.md#allowing-them), and do so at every relay. That stalls other members' observers, but affects no validator.
- A peer can pad the proofs that a relay stores to six headers. It can [pad them further](bugs/bug-63-padded-proofs.md), up to 2.5 MB a block, only if none of eight other peers gives a shorter one within 2 s.

**Open trades and payouts.** A block does a [limited amount of work](../docs/specification/lifecycle.md#the-settlement-clock) for open trades and payouts. Members can't stop another's trades or coupons, but they can do the following.

- **Delay others' dated trades by a backlog.** That never changes how they end. Among 180 members, the [worst loads that we know](settlement-clock.md#hostile-members) cause a delay of 2 s for one member, 10 s for ten, and under a second more for each further one. Unmatched sides that lapse at that very moment would add about 0.3 s for each.
  As a business day starts, one member that fills its [spare room](../docs/specification/lifecycle.md#rules) can cause 160 s, and two can take all of that room. Proposers that keep blocks late can make any such delay up to four times as long.
- **Flood with trades that stay open.** Such trades take up [more of a block than their size](../docs/specification/network.md#shares), by a fixed *execution cost*, so a full block of them executes no slower than one of plain transfers ([journal](floods.md#instructions-that-are-dear-to-execute)).
  But they stay in every relay's memory, up to `max_open` for each member.
- **Lengthen one member's lists** with trades that it has not signed for, by [an eighth of `max_open`](../docs/specification/lifecycle.md#rules) from each sender, and more while there is spare room.
  Its [gateway](../docs/iso20022.md) writes a message for each of those, as for each payment that it gets, so members that flood it with either delay its own confirmations.
- **Make netting settle less.** The last phase of netting's search has one budget of work for all members, and starts with the most valuable trades. Attackers can use that budget up with large trades that can never settle. And with over about 32,000 short trades, netting [no longer considers them all at once](../docs/specification/lifecycle.md#the-settlement-clock).
- **Have each closing block produce thousands of outcomes** from a few instructions. A coupon gives an outcome to each of their own accounts that holds the bond, and each of their waiting trades gets a step when its reason for waiting changes. Archives keep those outcomes for ever.
- **Delay a bond's payouts, and its issuer's other payouts,** by spreading the bond over many accounts of their own: about two minutes for each million positions. While a payout is open, relays also remember
  the quantity at the record time of each position that has changed since. `max_accounts` bounds both, for each payout.
- **Make another member's listing wait.** A node prepares one page of a listing at a time, so each of the victim's pages can wait for one page of each attacker's listings.

**The gateway** learns of steps and endings from the member's proven history, so no node can leave one out.

**Delay.** An attacker can slow the chain in these ways.

- Everyone can work out who will propose, sit on the committee and collect the votes in a height's first iteration, so an attacker knows whom to knock out. That costs the height its
  first iteration. In emergency mode, which follows, [secret tickets](../docs/specification/protocol.md#4-sortition) choose the proposers. [The protocol](../docs/specification/protocol.md#the-longest-wait) adds up the longest wait that this can cause.
- A faulty relay can show a batch to the proposer alone, so that the other relays must fetch it once the block names it. That costs the height a round trip, or a second or two for a whole block of such batches.
- A faulty relay that answers a fetch very slowly can hold that fetch up for 2 s. Whom a relay asks next is drawn at random, so the whole search has [no fixed bound](timers.md#what-the-sum-does-not-cover).
- Faulty proposers in a row can leave out the instructions that were sent in the last 2 s. With members' keys, or in a burst, they can also fill only three-eighths of a block, and [leave out the other bulk lanes](../docs/specification/network.md#censorship). A busy member then gets only its part of its relays' express lanes: about 1,500 transfers a block.
- With a member's key, an attacker can show batches to some relays and not to others. Those relays then take an honest proposer that lacks the batches for a censor. That can get the first honest candidate of emergency mode refused.
- A relay can send a desk one block's receipts very slowly. The client takes each receipt as a sign that the relay works.
- With nearly a third of stake withholding its votes, every honest validator is needed, and the chain moves only as fast as the slowest. If relays with 30% withhold theirs, it stops while ledger nodes of another 3.3% [are down](bugs/bug-105-crashed-ledger-nodes-in-an-outage.md) or [very slow](bugs/bug-83-slow-ledger-nodes.md).
- False queries about the time can cause up to six more rounds of votes for each block of transfers. A false Refusal after a stall costs one empty block.

**Changes.** These attacks are on changes of the stake table, of keys and of the version. None of them makes an answer wrong. They were found by reading, and the figures are worked out from [the measured costs](handovers.md).

- **Ready is only a promise.** A validator votes Ready to say that it can serve under a proposed change. The vote is signed with the validator's new key, so it proves that the signer has that key. Nothing proves that the signer has the ledger or the new build, or will go on voting.
  Faulty stake can vote Ready and then fall silent, and the chain then needs the honest validators that were not ready.
  Relays therefore [wait before they start such a change](../docs/specification/protocol.md#9-changing-the-table), and desks keep their 10 s if new relays fetch the ledger within 30 s.
  [One that takes longer can keep desks waiting until it is done.](limit-slow-new-relays.md) A new version starts only once all but 3.3% of stake is ready, so no false Ready can leave too few with the new build.
- **Withholding Ready is a veto.** Over 3.3% of stake can block a new version, and over a tenth new parameters, until the operators retire it. If faulty and absent stake add up to a third, the faulty validators can block every change, even their own conviction, by not voting Ready. The chain goes on meanwhile, as long as they vote on blocks.
- **A member can delay a list of operators that names it,** by replacing its key. The list is then [retracted](../docs/specification/governance.md#rules), and must be signed again.
- **New keys wait in one queue.** One change takes at most 16 new keys, so that checking it can't slow the votes. If 600 faulty validators replace their keys at once, the replacement of a leaked key waits behind them for four minutes,
  or nearly twenty if they also withhold Ready. Evidence goes ahead of new keys in the queue, and the operators can retract the replacements that wait.
- **Handovers grow at an attacker's pace.** Each validator, even a retired one, may replace its keys eight times at once and then daily, and each time can be a handover of up to 2 KB.
  With 600 validators that is about 1 MB a day, and 3 s more of checking at each start of a desk. An honest validator's new keys may wait some minutes behind the attacker's, though evidence does not. All that the operators can do about it is to retract the replacements that are waiting.
- **Whoever has a retired validator's keys can replace them.** So bring a validator back as a newcomer, unless you have checked its keys with its owner. Whoever steals only a validator's network key can flood relays and blocks in its name. An operator must then [hand in its new keys](../docs/specification/governance.md#rules).
- **Evidence is not certain to be found or heard.** A relay accuses only eight validators of double signing in each height, and forgets votes after three more. A forged vote uses none of the eight, and gets its sender banned. A block checks only four petitions that are sent as "anyone", and strangers can fill those places, so send evidence as a member.
  A culprit escapes if it replaces its key and nobody accuses it for a day. It also escapes if it cast the votes under a change that would have replaced its own keys, and that change was then withdrawn.
- **A false handover takes seconds to refute,** if it is full of new keys. A validator checks handovers without holding up its votes. But in a stall, many liars can keep one of its processors busy with false ones, and a true change waits behind those.
  The TypeScript client checks handovers on its only thread, so a liar can keep that busy too, but other work runs after each key.
- **Validators that missed changes can be slowed.** Such a validator must get the handovers from its peers, and a peer sends only so many a second. That limit covers [introductions](../docs/specification/network.md#introductions), and all handovers beyond the first message of them. Whoever holds many validators' keys, present or former, can use the limit up.

**Time.** While enough clocks are right, no proposer can date a block far ahead, or on a day that has ended, so none can get a transfer in before a record time that has passed. But within a day, a faulty proposer can date its block as early as its parent.
So faulty proposers can hold the chain's time back for as long as they make every block, and after a stall of an hour it takes only one to make a block that is dated an hour ago.
When the chain's time is behind, these things can happen:

- An instruction can settle after its expiry or its `give up` has passed by the clock. The clients don't send one that is already too late by the desk's clock, and a relay doesn't batch it, until the chain's time has passed it too.
  So one that is first sent after its expiry can settle only if some other program gives it to [a relay that is faulty or has a slow clock](limit-the-chains-time.md). One whose expiry is later than its `give up` [still gets one try](../docs/specification/lifecycle.md#rules); the commands sign none such. (An instruction can also settle that late with no attacker, if its block was made just before a stall.)
- A trade that is due at some hour settles later than that.
- The [notice of a new key](../docs/specification/governance.md#rules) can be dated up to a day early, and so leave the member that much less time to object. So keep its delay at several days.

**Wrong clocks.** The chain's time is right only if [enough clocks are](../docs/specification/promises.md#assumptions). A running node [doesn't follow its clock when that jumps](bugs/bug-9-clocks-that-jump.md), unless the jump lasts. And a validator corrects a wrong clock by [a poll of the others'](../docs/specification/protocol.md#polling-the-clocks), as long as a quorum's clocks agree without it. So what follows is about clocks that no poll could correct, because too many were wrong, or too much stake was away ever since they went wrong. Such a node may keep its wrong time for a while after its clock is set right, but it accepts no block of a day that has ended by either time, unless a poll says that it hasn't. While too many clocks are wrong, a poll can [make right ones go by them](bugs/bug-112-a-poll-outvoted-right-clocks.md).

- **Fast clocks add to the attacker's stake.** A block that is dated ahead is stopped only if honest validators with a third of all stake refuse it, and a validator with a fast clock doesn't. So the attacker and the validators with fast clocks together must hold no more than two-thirds of stake.
  Beyond that, trades settle and instructions expire early, and that can't be undone. Once the clocks are set right and the nodes restarted, honest proposers hold the chain's time still until the real time has caught up with it.
- **Slow clocks add to the stake that is away.** A relay with a slow clock refuses a block with the right time, as being ahead. If no quorum can be had without such a relay, the chain's time lags, until it is as slow as that clock. Ordinary transfers still confirm, but trades fall due and lapse late, by up to that clock's error.
  Such a relay [can't tell](clocks.md) that it is wrong and the others are right.
- **At a day's end, the quorum must agree on the date.** If the quorum needs a validator whose clock is fast or slow, transfers wait until that clock and the others show the same day.
  A validator with a slow clock also accepts a block of the day that has just ended. So if the attacker and the validators with slow clocks together make a quorum, the attacker can backdate a block across the day's end, by up to those clocks' error.

**Validators' keys** are [encrypted on disk](../docs/keys.md#key-files), but lie in memory while they run.

**A ledger node that has been taken over.** The ledger node is the process that parses what desks send, so it is the most exposed. It is never given the vote key. But on the validator's machine it runs as the validator's user, and so can read that key's file, and spoil the validator's others. The shipped unit keeps the file's passphrase from it.
On [a machine of its own](../docs/operating.md#a-ledger-node-on-a-machine-of-its-own) it can't read the key, and it can't make its validator break a signing rule. It can still have the validator vouch for any block, with Check and Execute votes, and propose any batches. So the validator's stake then counts towards the share that can forge.
The ledger node also has the validator's network key, with which it can pose as the validator to peers and desks.

Whoever steals the key of the link between the two machines, and can reach the ledger node's machine, can pose as the validator to the ledger node. A ledger node on its own machine checks every certificate and handover that it is given, so the thief can't give it a false chain. But the thief can cut it off from its validator, and have it report a false status, or a false block as attested.
So open the link's port only to the validator's machine.
