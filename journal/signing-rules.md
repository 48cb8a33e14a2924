# Why all stake votes, and the three signing rules

**The problem.** We were asked for Dusk's shape: a sampled committee for each iteration, emergency mode, and the lowest iteration wins. We were also asked for
three things that leave no room for chance. With 30% of stake offline, transfers must always confirm. With a third or more offline, they must never. And with under
a third malicious, nothing confirmed may ever be undone.

## A sample can't keep those promises

Seats are a sample of stake, and the promises ask it to tell 30% from 33.3%. These are the chances for one committee whose seats are independent draws,
as Dusk's are. They are exact binomial sums.

| Seats, and their quorum | 64, 43 | 256, 171 | 1,024, 683 | We need |
|---|---|---|---|---|
| It reaches a quorum with 30% of stake offline | 74% | 88% | 99% | always |
| It reaches a quorum with 35% offline | 41% | 30% | 13% | never |
| An attacker with 33% has the seats for two conflicting certificates | 45% | 44% | 40% | never |

The last row is the one that decides. An attacker just under a third has over a third of the seats nearly half the time, however many there are.

**Evenly spaced seats** give each validator its fair number to within one, so we tried those. This is the real draw, on 2,000 validators with stake shaped like
Solana's, for 20,000 committees, each against a fresh random choice of who is away:

| Seats | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|
| A quorum with 30% offline | 78% | 87% | 97% | 100% |
| A quorum with 35% offline | 39% | 28% | 19% | 0.7% |
| Two conflicting certificates, at 33% | 45% | 37% | 41% | 29% |

That helps liveness, and we kept it. It does nothing for safety. Nor does a higher threshold: 30% offline already leaves hardly any room above two-thirds.

**So the committee only filters, and all stake decides.** The fear was the cost. With BLS aggregation and collectors, a round of all stake costs a validator one signature and
one check of a certificate: 2.3 ms for 1,400 signers of 2,000 (`BenchmarkVerifySum`). Before any of this was built, a throwaway program put 1,984 validators on 64 one-core machines in three
regions, without signatures. Two rounds through four collectors took 432 ms at the median and 710 ms at worst, in one run.

The committee is still worth having. Emergency mode brings a dozen candidates at once, and only one that a committee has validated costs all stake a vote.

## Votes without locks are not enough either

Dusk's voters hold no lock, and a block is final once enough successors follow it. Tracing its code by hand, we found that delay alone could have two honest nodes finalize different
blocks. We did not run that. The usual remedy, Tendermint's lock, doesn't fit: it has validators leave a round for good, and lets the later round win. We need iterations that stay open, so that a dozen can run
at once, and the *lowest* to win.

So a validator may ratify several iterations of a height, and three rules say which pairs of votes it may never sign. Each works because two quorums share an honest validator.

| Rule | Never both | So a quorum's votes show that | Without it |
|---|---|---|---|
| **Once** | Ratify for two blocks of one height and iteration | an iteration has one ratified block at most | a proposer gets twins ratified, and both are sealed |
| **Lock** | Attest `(h, i)`, and Ratify a child of a higher iteration of `h` | no higher iteration will ever have a ratified child | the chain grows on a higher iteration, past a sealed block |
| **Seal** | Seal `(h, i)`, and Ratify a lower iteration of `h` | no lower iteration is, or will be, ratified | a lower iteration turns up and replaces a sealed block |

Lock shuts out what is above a block, and Seal what is below. A block that has the first is *attested*, and one that has both is irrevocable. Nothing is below iteration 0,
so there attesting is sealing, and such a block is never replaced. The promises about attested and final blocks are just these rules, seen from outside.

The rules hold *in either order*, and speak only of signed statements. So no clock, timeout or delivery bears on safety, the model needs no notion of time, and any breach is a pair of signatures that anyone can check.

**How we know.** [spec/](../spec) proves safety for any number of validators, heights and iterations, and finds two final chains when any one rule is left out.
`TestEachSigningRuleIsMissedWhenLeftOut` has the simulator leave each out of the real code, and see a promise break.

## What it costs, and what we had wrong

- **A validator that has ratified a lower iteration can't seal a higher one.** So a height can be attested and never sealed, and has to wait for a sealed descendant. An attacker who arranges that
  delays receipts, and can't reverse one.
- **Dusk drops a block's descendants when a lower iteration of it turns up. With locks, that deadlocks:** those who built on the higher one may not attest the lower, and those who attested the lower may not build on the higher.
  So the highest ratified height wins first, and the lowest iteration only within it.
- **A lock that can't be shown deadlocks too.** A validator that attests a block, and loses its certificate in a restart, can neither build on another nor convince anyone. So the tip's certificate is saved with every vote.
  An abstract simulation of 4 to 7 validators found four deadlocks in the first draft.
- **The rules assume a memory.** A validator with an old or empty disk could break them in good faith. [Coming back](coming-back.md) is about that.
