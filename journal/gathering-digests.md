# Gathering the digests of nonces

**The problem.** A validator that has started votes again once its nonce is in a block. Nobody knows who will win a ticket, so a relay sent its digest of nonces to every relay, unless it was its first and the first proposer had checked in.
When an eighth of stake returns, nearly every relay has a digest. Among 440 relays that is 194,000 packets for each block. In a simulation of 220 it was a sixth of all packets for five seconds.

It was also a race. In a slow chain a height opens as soon as it is entered, so the first winner of a ticket proposed before the digests came, and relays refused its candidate for that.

| Option | |
|---|---|
| Only a few relays send to all, by lot | A leaf has four uplinks, so with 16 of 440 only one leaf in seven gets into a ticket's block |
| Winners of tickets ask for the digests | It shows an attacker who they are before they propose |
| A few relays list the others' digests as nonces | Blocks would be smaller too. But a validator's proof would have two levels, and its right to sign rests on that proof |
| **Four gatherers pass the digests on, in bundles** | Chosen. Blocks, proofs and the rule of admission stay as they are, so `spec/` has nothing new to prove |

A relay sends its digest to the gatherers and the sequential proposers. It still refuses the second block in a row that leaves it out, but only from a proposer to which it sent the digest itself. After three blocks it sends to every relay, as before.
Older builds ban a peer for a message that they don't know, so this is for protocol version 5.

Simulated: a quarter of 72 validators return without their disks, and every block is a ticket's.

| | Blocks until all nonces are in | Messages about nonces, from each of 54 relays |
|---|---|---|
| Version 4 | 2 | 29 |
| Version 5 | 1 | 7 |
| Version 5, when every gatherer fails | 4 | 110 |

**What it costs.** The gatherers are public, so an attacker can be all four. If its tickets also win, or the first proposers stay silent, a return takes two blocks longer than before.
A faulty gatherer can add a false digest for each relay, within the block's old limit of two for each. Proposers take from the gatherers in turn, so it crowds out no other.

**What is left.** A relay whose own nonce two proposed blocks have left out still gives it to every relay, so that they can refuse on its behalf. That takes nearly all of them, since Check needs only 7% of stake beyond the attacker's. An empty emergency block no longer counts as leaving it out.
A relay that starts also greets every relay, since any of them may remember its votes.
