# Governance: how amendments get in, and wait

## The problem

Consensus changes the table one change at a time, once enough stake is ready. That left the ledger three questions. How does an amendment get into a block, when a validator
is no member and a leaf sees no instruction? What happens behind a change that is never ready? And what stops a flood, when checking one amendment costs as much as a hundred transfers?
[The rules](../docs/specification/governance.md) are the answer. The options were weighed on paper, and only the chosen ones were built.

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

## Five hundred new keys at once

On 2,000 validators with an eighth of a core each, 500 replaced their keys at once, and 400 others restarted 40 s later. 26,630 rows waited over 10 s, and the worst 17 s.
A change then held 128 rotations, a bound that was chosen as if a leaf had a core to itself. The samples show each leaf spending 0.5 s on such a change, all at the same moment, so a machine
of 16 was busy for over 4 s. Votes came late and went to the fallback collectors: a relay's consensus traffic rose from 60 to 1,300 KB/s, and its CPU from 0.2 to over 0.4 core.
That, and not pairings, was most of the relays' extra 10 s. Changes of stakes alone had caused none of it.

`BenchmarkRotations` in package epoch times a change of 16 among 2,000 validators, on one core of a loaded machine:

| Who | Time | |
|---|---|---|
| A leaf checks it | 47 ms | Two pairing checks for each rotation. |
| A relay checks it | 1.4 ms | It has paid the 47 ms once, at admission or in a block. It used to pay each time. |
| Anyone builds its two electorates | 5.5 ms | |
| A desk checks its handover | 27 ms | Only the proofs of possession, and the seal. |
| A restart reads its handover | 0.5 ms | We suspected this, but it never checked a signature. |

So the cure is to bound the burst, and to let the rest wait.

- **A change holds 16 rotations, or 32 newcomers.** With an eighth of a core that takes half a second. It starts at a closing block's seal, when the next votes are over a second away.
- **A block checks 16 amendments,** where it checked 64, since its receipts wait for them. That is still three times what changes can take.
- **The signature scheme remembers the checks that passed,** by a hash of all their inputs. Trusting the ledger's change would have been simpler, but a ledger from a checkpoint never checked it.
- **Those who wait ask less often.** The first try at this only doubled the pause. All senders then came back in the same block, and 16 got in every 10 s. The pause is now random too.

Checking a change's signatures in one batch should about halve a leaf's work. It was left out: it is new cryptography in two libraries, and would shorten the queue but not lift the need for a bound.

One run each of 128 validators that all replace their keys, at 500 transfers a second, with 26 restarted 30 s later. The machine was loaded by other work, but no validator was held to an eighth of a core.

| | Before | After |
|---|---|---|
| A leaf's extra CPU until the last key is in force | 0.034 core | 0.012 core |
| A relay's | 0.08 core | 0.02 core |
| A leaf's busiest 2 s | 0.086 core | 0.044 core |
| Worst wait for a receipt | 3.16 s | 2.61 s |
| Until the last key is in force | 18 s | 52 s |

The price is the last row. It is also eight times as many handovers for the same keys, and a longer wait for a validator whose key has leaked.
