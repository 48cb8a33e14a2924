# Governance: how amendments get in, and wait

## The problem

Consensus changes the table one change at a time, once enough stake is ready. That left the ledger three questions. How does an amendment get into a block, when a validator
is no member and a leaf sees no instruction? What happens behind a change that is never ready? And what stops a flood, when checking one amendment costs as much as a hundred transfers?
[The rules](../docs/governance.md) are the answer. The options were weighed on paper, and only the chosen ones were built.

## Getting in

| Option | Why not, or why |
|---|---|
| The operators' signatures on the instruction are the authority | Blocks that are fetched later have no desks' signatures, so a leaf or a returning relay could not check them. |
| Validators become members | They would have accounts, and a share of every block: 2,000 shares against the desks' 180. |
| An instruction with no sender | A dishonest relay could fill blocks with bad amendments, and nobody could be rationed for them. |
| **The amendment carries its own authority, and any sender carries the amendment** | Chosen. A validator's *petition* brings the key that signs it, so the check of batches needs no history of keys. The ledger compares that key with the table, and the pool charges the petition to the relay that batched it. |

A draft is still one file that goes round the operators. Each adds its approval inside, and signs the outside afresh as the sender.

## Waiting

The first plan was one queue, all of which becomes the next change. But an upgrade may wait for days for 90%, and a leaked key would have waited behind it.
Worse, a validator's amendment could have kept the operators' from ever being ready. So there are three tracks, and a change that has had its turn gives way.

A turn was first 30 s. The first run with 30% of stake away showed the mistake: consensus gives stragglers 20 heights, so that change took 24 s to start, and with a slower
block interval two tracks could have displaced each other for ever. Turns are now counted in heights. The price is that a change which is never ready delays the others by a minute.

## Floods

A budget of checks for each block would let junk crowd out honest amendments, and a limit for each sender would let a third of 2,000 validators cost every block over a second.
So there are both, and a sender's tries come back only daily: junk runs out, and the budget is free again. The same tries bound how fast validators can lengthen every desk's file of handovers.

## Lost keys

A notice that takes effect by itself needs a timer in the ledger, and leaves no receipt that names the key. A second instruction needs neither, and its receipt is what an authorisation cites.

## What it cost desks

One run each, of 100 validators at 3,000 transfers a second, on a 32-core machine with a load average of 20 to 75 from other work. No row was late, and the audit found no promise broken.

| Run | p99 | Worst | p99 around each change |
|---|---|---|---|
| `succession`: half the stake changes hands in three steps | 2.54 s | 2.75 s | 2.55, 2.61 and 2.42 s; 2.53 s for the rows away from any change |
| `succession-drop`: and 30% loses power while both tables vote | 2.64 s | 2.98 s | 2.50, 2.76 and 2.54 s |
| `rolling-upgrade` | 2.73 s | 2.99 s | 2.89 s |

From its submission, a change started within 6 s and was in force 4 s later. With 30% away it started after 24 s.
