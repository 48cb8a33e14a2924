# Coming back: a nonce in a block, not a poll of the stake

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
