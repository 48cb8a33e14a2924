# Observers

**The problem.** Leaves sign what relays show them, so relays with 42% of stake could make a forged transfer final, and its receipt would verify. That is outside the promise, but a
custodian should be able to rule it out for itself. It needs a node that checks everything. There may be hundreds of those, run by people with no stake, and none may slow a vote.

## How it gets the chain

Only the last of these was built. The others were argued.

| Option | For | Against |
|---|---|---|
| A relay without a vote: peer links, the mempool and consensus | It sees ratified blocks, and is as quick as a relay | Its messages would enter the loop that carries votes. Every batcher would send to every observer. All tables of peers go by a validator's index |
| The catch-up protocol, on the peer port | Its fetcher already survives liars | The peer port would be open to members. Each request and answer passes through the loop, and competes with returning relays. It polls, leaves out signatures, and jumps to checkpoints |
| **A stream of final blocks on the API port** | It only reads the replica, beside the loop. The API's limits on connections, memory and slow readers apply as they are | A second, small follower to write. It never sees a block that is ratified but not final |

**Batches go ahead of the proof.** Checking a block's 6,000 signatures takes about 0.2 s of a core, and its 0.9 MB take several round trips. So a relay sends the batches when it
executes the block, and only the proof when it is final.

**Three whole copies, and no hedging.** Asking one relay and keeping others in reserve saves 0.9 MB/s, but needs a timer that decides when one is slow, and desks wait for that timer.
With three streams the first copy wins, and the only rule left is when to replace one that is useless.

**Submissions use the desks' client,** unchanged. A path of its own would have needed failover of its own, and would have been a second way into the mempool to defend.

**No checkpoints.** A jump takes a quorum's word for everything before it, which is what an observer is there to avoid. The price is a first start that grows with the chain.

**A permit, and not the member's key.** The relay's ledger already knows each member's current key and whether it is suspended, so nothing needs to be registered on the chain.
The price is that only expiry or a new member's key revokes one.

**Privacy is the real cost.** Checking everything means seeing everything. We made serving observers a choice of each relay, off by default, because what has been shown can't be taken back.

## The same ledger node

An observer was first an assembly of its own, with a second way to open a ledger, finalize a block, raise an alarm, save checkpoints, look for damage and work out a status. It now runs `ledgernode.Node`,
and package `observer` only takes the place of that node's validator and peers. A block that is dated after its start serves as the validator's nonce, so the rule for when it may answer is the same code too.

We thought of going further, and passing its batches through the mempool as if relays were its peers. But the mempool would ask them for what it lacks, which the feed doesn't offer, and catch-up would have to be kept from skipping signatures and jumping.
So two things stay with the source of blocks, as they do on a relay: checking desks' signatures, and fetching a damaged block.

## When the permit has ended

A relay lets an open stream have the block that ends its permit. But an observer that was cut off just then was refused afterwards, called that a stall, and went on showing its member as active, and taking its old key.

| Way | Why not, or why |
|---|---|
| Let an ended permit fetch the blocks up to its end | Replacing a key is how a member shuts out a thief. The thief could go on reading every member's history, and hold the member's four streams. |
| Send the receipt of the suspension with the refusal | The observer would know of one block that it lacks, and still not what else has happened. An expired permit has no receipt. |
| Stop answering in every stall | Relays answer in a stall, and desks want their positions most then. |
| Stop answering at the first refusal | One lying relay could silence it. |
| **Stop answering when no block comes, and most of the stake that answers refuses** | Chosen. It covers an expired permit too. |

## What it costs

All of these are single runs at 3,000 transfers a second with 100,000 accounts, on one 32-core machine whose load average was between 90 and 240 from other work.
Regions were 80, 120 and 160 ms apart, but desks and observers reached relays without delay. Across an ocean, an observer also waits for the nearest of its three relays.

| 24 validators | Desks at relays: p50, p99, worst | Desks at one observer |
|---|---|---|
| Healthy, 40 s | 1.48, 2.48, 2.56 s | 1.55, 2.53, 2.60 s |
| The largest 30% paused for 24 s | 1.53, 2.54, 2.75 s | 1.62, 2.62, 2.79 s |

| An observer | Cores | Memory |
|---|---|---|
| that only follows | 0.12 | 73 MB |
| that also takes all 3,000 transfers a second from desks | 0.52 | 101 MB |

With an empty disk it checked a minute of that chain in 3.7 s on four threads, and in 3.9 s on two. That is 16 times the chain's pace, and near the 8 MiB/s that one relay
gives a member. So each day of history at full load takes an hour and a half.

**Hostile observers** (`tidelab bench --hostile-observers N`). Each member holds all its streams at the largest relay, fetches the chain over and over, leaves one stream unread,
and asks for a fifth every 10 ms. There were four validators on four threads each, and the victim had 72% of stake, so every quorum waited for it.

| Hostile members | They took | The victim's cores | Desks' p99, worst |
|---|---|---|---|
| 0 | | 0.22 | 2.17, 2.27 s |
| 1 | 4.9 MiB/s | 0.29 | 2.26, 2.43 s |
| 16, who fill all 64 places | 19 MiB/s | 0.58 | 2.24, 2.39 s |
| 30 | 18 MiB/s | 1.34 | 2.21, 2.37 s |

The bytes stop growing, and the wait doesn't follow the attack. The last row's extra cost is some thousands of refused calls a second, which anyone who can reach the API could cause, until [refusals were rationed](refusals.md).

## Faults

In the trial `forge-40`, 12 of 30 equal validators forge a transfer, and with the nine leaves they make it final. All three observers and all nine honest relays halted,
and no receipt came from that height or above. When the same stake forges *results*, the bench's forgers serve the false block to nobody. The observers then showed nothing false, but only stalled.
To halt there too, a relay that has halted would have to pass on the false block with its certificate, and the observer would have to execute a block that is not final.

`observed-outage` pauses 30% of 40 validators. It has run twice, both times with a load average near 480 on 32 cores. The first run **missed**, with a worst wait of 11.0 s. The relays themselves
took up to 8 s over a block, starting before the pause, and the observers answered within 0.7 s of the first relay. The second passed, with 8.3 s. It has yet to run on a quiet machine.

## What we had wrong

- **Refusals were free.** At first a credential was verified before any budget applied, and 30 hostile members took 3.0 cores of a relay (of 24 validators, with 8 threads). Now a refusal holds one of 16 turns for 0.1 s.
- **Ending a stream as soon as its key is replaced** would have kept the replacing block from the observer, so it would have gone on taking the old key and never given that receipt. The stream now ends after that block.
- **Drawing relays by stake alone** would take hundreds of tries to find a small archive. Now none is tried twice until all have been.
- **The first forgery trial used uneven stakes, and the attack failed.** The eight relays that a small network must have held 84%, and not 67%. The trial noticed, since it demands the observers' alarms.
