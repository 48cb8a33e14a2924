# Coming back: a nonce in a block, not a poll of the stake

*The nonce now travels in the block, and not in a batch: see [the last section](#the-nonce-goes-first-and-in-the-block).*

**The problem.** A validator can't tell an old disk from a current one, so after every start it
must learn which heights it may already have voted at. Old proofs can be replayed, so the answer
has to be fresh. The starting design asked a quorum of the other stake to sign a nonce. With 30%
offline a quorum is nearly everyone who is left, so 800 returning validators would open about a
million connections; and a validator that holds a third can never get a quorum of others.

**What we did.** The validator puts 16 random bytes into a batch, like a transfer. When a block
with them is ratified at height h, a quorum has voted at h since it started, so nothing above h
was ratified before. Its old votes are at h+1 at most, and it signs from h+2.
`spec/checks/returning.smt2` proves this, and `returning-too-soon.smt2` shows that h+1 would not do.

It costs no connection and no signature. It costs time: two to three heights of sitting out.
If the chain stalls meanwhile, the validator falls back on its record after one block interval
and one timeout without a new height, unless a relay shows it a vote that the record lacks.

**Considered and not built.** Comparing a block's time with the validator's own clock is simpler
still, but then a wrong clock would bear on safety.

## The nonce goes first, and in the block

**The problem.** A validator sent its nonce only after it had caught up. In a mass return that took most of a minute. When another 30% of stake died meanwhile, those with empty disks had neither a
record nor a nonce in a block, and the stall lasted until the dead came back. And a leaf [no longer sees batches](roles.md), so it could not have found its nonce in one.

| Option | |
|---|---|
| Keep it in a batch, and send the leaf that batch and the block's list | Ties consensus to the mempool's format, and a backlog delays the nonce |
| List every nonce in the block | 1,600 returning validators add 25 KB, and a faulty relay can add far more |
| **Each relay hashes its leaves' nonces, and the block lists one digest for each relay** | At most 6 KB with 198 relays, however many return |

The nonce leaves with a validator's first message. With 2,000 validators, when 1,600 returned at once, the median leaf voted 4.0 s after its process started, and the last after 6.1 s.

**What an attacker made of it.** Nothing obliged a proposer to include the digests, so one that led many heights in a row could keep returning validators out. A relay now refuses the second block
in a row that lacks its own digest. It goes by its own only, because it knows that it sent that to the proposer. Going by others' would let a faulty relay get honest proposers refused.
