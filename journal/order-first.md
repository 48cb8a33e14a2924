# Votes wait for no ledger

**The problem.** At `62eb38a` a relay voted only once it had fetched, checked and executed. With 30% of stake away a quorum needs 93% of the relays that are left, so every round waited for the slowest of them.
On 122 two-core VMs, `tag-team` kept desks waiting for 12 to 27 s. The worst came when those who had just returned were needed, since the last of them took half a minute to catch up.

**What we chose.** Validators vote on headers and certificates alone. Ledger nodes with 37% of all stake sign that they hold and have checked a block, beside the committee's vote, so that adds no round.
[The protocol](../docs/specification/protocol.md#1-validators-ledger-nodes-and-heights) has the rules, and [two-processes](two-processes.md) says how the two run. We extended the model first, to prove that an ordered block is always held by an honest node.

## Against a simpler design

The simpler design keeps the old voting rules, and only does less work: desks sign in groups, batches go through forwarders, and starts are cheaper. It is `8a66547`. All three ran `tag-team` with seed 1 on the same VMs, once each.

| p99 and worst wait | `62eb38a` | Less work only, `8a66547` | Order first, `9b37551` |
|---|---|---|---|
| Around the first drop and its return | 6.85, 7.45 s | 4.90, 5.10 s | 4.60, 5.04 s |
| Around the second drop | 10.77, 12.68 s | 4.22, 4.68 s | 3.62, 3.89 s |
| Around the third | 7.83, 9.34 s | 6.40, 6.84 s | 3.43, 3.82 s |
| Late rows | 3,361 | 0 | 0 |
| The last ledger is back after | 34.7 s | 5.3 s | 13.9 s |
| A relay's cores | 0.31 | 0.19 | 0.21 |

**We had expected more from ordering first.** On this workload, doing less work keeps the promise by itself, and its relays return sooner, since they don't yield to their neighbours or pace their dials.
Its third drop is probably no fault of the design, because it lacks [the repair of desks' pools](failover.md#a-pool-of-survivors). And the last column has a new transport for votes too.

We kept order first because it has slack where the other has a cliff. The simpler design is well only while nearly all relays keep up. With order first, starving a random tenth of the ledger nodes to a tenth of a core, while 30% of stake was away,
left the p99 where it was: 3.53 s against 3.56. The simpler design would have needed those ledger nodes for every quorum, though we did not run it so. A ledger that crashes or computes wrongly also no longer takes its validator's vote with it.

The slack has an end. When we starved the *largest* tenth instead, those left held under 37%, every block waited for a starved node, and the p99 was 21.7 s. [No share of stake avoids that](many-relays.md#starving-the-largest-ledger-nodes).

## The shares of stake

Ledger nodes hold `relay_stake_percent`, and a certificate needs `check_stake_percent`, which is also what forging takes. A random 30% of stake was away for a minute, on the same VMs, once each.

| Ledger nodes hold | A certificate needs | p99 | Worst |
|---|---|---|---|
| **75%** | **37%** | 3.56 s | 3.99 s |
| 75% | 41% | 3.64 s | 4.09 s |

So while every ledger node keeps up, the higher share costs next to nothing. We chose 37% for its slack: of the ledger nodes that are left, 70% must keep up, against 78%. We have no figure for ledger nodes that hold 80%,
which would be about 270 of them. More relays are [what small machines bear worst](many-relays.md), so we did not go that way.

## What went wrong on the way

- **A small certificate is easy to come by.** With 30% of stake, attackers need only 7% of honest stake to check a block. Several [new attacks](attacks.md) showed a block's contents to just those few, and all others then had to find them.
- **A small certificate is easy to lose.** At `3c6530a`, `tidelab sim --changes --seed 2410023` stops for good. Of four relays, two are faulty (31% of stake) and one has a hung ledger node. The fourth (31%) proposes a block, checks it with the liars' help,
  and loses its disk 0.2 s after it is ratified. No honest node has the contents any more. The old design was safe from this, since two-thirds of stake held every block before it was ordered. We see no cure that keeps the split:
  with 30% away, ledger nodes with only 45% are left to ask. Nor can the block be skipped, since its checkers may have executed it and given receipts. We left the simulator's faults as they are, so such a seed still fails.
  At `03c97ce`, `--changes --seed 6204075` does so with no liar. One relay has 45% of stake, and so checks two blocks alone while the other's ledger node hangs. It then loses its disk. That was the only failure in 20,000 new seeds
  (`--seed 6100000 --seeds 15000`, and `--changes --seed 6200000 --seeds 5000`).
- **Two builds can each hold 37%,** and certify different results: see [bad-upgrade](bad-upgrade.md).
- **Leaves check a block's time now,** which let fast clocks run the chain ahead until we [mended that](clocks.md#what-we-had-wrong).
- **A ledger node that hung was not replaced.** Its validator went on voting, so if too many hung the chain stalled though 70% of validators ran. A validator now [replaces it](hung-ledger-nodes.md).
