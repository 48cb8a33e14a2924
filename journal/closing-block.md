# The later block comes at once, and has no proposer

**The problem.** A receipt needs a later block, because that block's header carries the outcomes and its seal makes them final. At `c1b0bfa` the later
block was simply the next one, 2 s away. So the slowest 1% waited 4.8 s, of which 2 s was spent doing nothing ([wait](wait.md)). Blocks of 1 s would
have hidden that, but the requirements say 2 s.

**What we chose.** Every block of transfers is followed at once by a *closing block*. It is empty, has no proposer and no committee, and is fully determined by its parent.
[protocol.md](../docs/specification/protocol.md#1-validators-ledger-nodes-and-heights) describes it.

## The two ways

| | (a) An ordinary height without batches | (b) A closing block |
|---|---|---|
| Commit | `0e4a0d5` | `7026e30`, and main |
| After the transfers' block is ratified | a proposal, Validate, Ratify, Seal | Ratify, Seal. Relays vouch for the results while the first block is being ratified |
| What can go wrong there | an absent or faulty proposer, a committee without a quorum, emergency mode | nothing but a lack of quorum |
| Against the requirements | every height has iterations | even heights have none |

We preferred (a) for staying wholly within the required design, unless (b) was clearly better through an outage. It was.

| Simulator, 400 validators | (a) p99, worst | (b) p99, worst |
|---|---|---|
| Healthy, 8 runs | 3.02 s, 3.26 s | **2.83 s, 3.00 s** |
| 30% of stake drops, 96 runs | 3.47 s, 5.52 s | **3.17 s, 3.94 s** |
| The worst of those runs' p99 | 5.13 s | **3.52 s** |
| 32 kinds of attack, 64 runs | 6.87 s, 12.10 s | **5.93 s, 8.00 s** |
| The attack that splits the vote | 11.50 s, 12.10 s | under 5.5 s at p99 |

    tidelab sim outages --validators 400 --seeds 96
    tidelab sim attacks --validators 400 --seeds 64

On real processes the two were closer. These are 100 validators on one 8-core VM, in `four-outages`, one run each:

| p99, worst | (a) | (b) |
|---|---|---|
| The whole run | 2.84 s, **3.40 s** | **2.70 s**, 5.02 s |
| A region is killed | 2.69 s, 2.82 s | 2.64 s, 2.87 s |
| The largest are killed | 3.04 s, 3.23 s | 2.77 s, 3.00 s |
| A silent cut | 2.68 s, 3.19 s | 3.18 s, 5.02 s |
| Those with roles are paused | 3.03 s, 3.40 s | 2.74 s, 2.95 s |

(b) was worse in the silent cut. We think that some rows went to a relay as it was cut off, which can happen in either design, but did not check. So the case for (b) rests mostly on the simulator.
(a) was not run on 2,000 real validators.

In the simulator the mean differs by one round of votes. The tail differs by more, because (a) draws a second proposer in every interval, at a moment when there is no time for a check-in.
The attacks were written against (b), and the repairs too, so that row flatters (b) somewhat.

## What made it work

- **Execution left the path of the votes.** A relay starts executing a candidate as soon as it finds it fit, two rounds before anyone needs the results. If another iteration wins,
  it executes that one instead. Only sequential candidates are executed so early, or emergency mode would cost several executions.
- **The closing block keeps its parent's iteration.** With iteration 0, a validator that had voted to close one parent could never close a better one. `spec/` has the counterexample.
- **A leaf waits for an Execute certificate.** It can't compute results, and has one Ratify to spend. Over a third of stake is enough, since results are a matter of fact.
- **To everything but consensus it is an ordinary empty block.** We considered never executing it. That would have needed special cases in the ledger, in checkpoints and in catching up,
  to save next to nothing.

## What we had wrong

- **"The closing block defuses the attack on the seal."** It defuses the old one, in which leaves are made to ratify a lower iteration. But if the attacker gets that iteration *ratified* in secret, it can
  have leaves vote to close it, and they may then not seal the other. With a public schedule it did so for 39 s. The answer is to give the next height to the emergency block, which has no rival ([attacks](attacks.md)).
- **"A leaf can take the emergency block's results on trust, since failing only costs a wave."** That was true until the emergency block became the way out of a spoilt seal. Now it needs an Execute certificate too.
- **A closing height has no timeout, so nothing may be forgotten there.** Three separate bounds on memory each stopped the chain for good, by dropping the one certificate, vote or block that the height needed
  ([bugs](bugs.md)). At an ordinary height the next wave would have covered for them.

## What it costs

There are twice as many heights, and five statements to certify in each interval instead of three. A leaf checks six certificates in each interval, which is most of what it now does.
With 500 ms blocks, a pair of heights takes longer than the interval, so blocks come as fast as votes allow.
