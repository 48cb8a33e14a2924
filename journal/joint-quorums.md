# Changing the table without a pause

**The problem.** Validators, stakes, keys and parameters have to change while blocks keep coming, and a change must never stall the chain or fork it.
The three signing rules rest on quorums of neighbouring heights sharing an honest validator. Two tables' quorums need share nobody.
[protocol.md](../docs/protocol.md#9-changing-the-table) has the design, and [handovers](handovers.md) the formats.

## Options

| | Why not |
|---|---|
| Use the table of height `h − k` | A run of unsealed heights has no bound, so rival forks can disagree about that table for any `k`. |
| Stop at a sealed block, and start the new table on it | It is safe, but the chain waits while 1,800 leaves find new relays, and for ever if the new table isn't there. |
| Joint quorums, with no Ready votes | It is safe, but one mistaken change stalls the chain, and no vote could then withdraw it. |
| **Joint quorums after a Ready certificate** | Chosen. |

The model came first. It proves that the electorates of rival blocks, and of their children, always share a table, and the old argument then applies within that table.
With nobody faulty it finds two sealed forks if either quorum is dropped, or if the old table retires on a joint Ratify certificate. The proof showed one thing that we had not expected:
the seal that a retiring block carries need not be of its own ancestor, only of a lower height. So a leaf can check it with no chain.

## What we had wrong

**Ready was first a single vote, with the new key, by a quorum of the new table.** That fails twice. A validator whose new key isn't installed can't sign jointly, so it is missing from the *old* table's quorum,
which nobody had counted. And a vote signed once stays good after its signer has gone back to an older build. Ready is now a joint vote, signed afresh in every interval.
While a change waits, that costs the median of 1,000 simulated validators 0.4 KB/s more out and 0.7 more in, on top of 1.6 and 4.4.

**A new relay was to become one when the change was proposed.** A relay without a ledger signs nothing, so its stake would have been offline for as long as it took to fetch one.
It now votes as a leaf until it has the ledger. For a moment validators then disagree about who is a relay, so whatever can get a peer banned goes by the electorate in the statement instead.

**A false handover was to be followed by a rest.** Two liars could then have kept a sleeper resting for ever. Handovers are now checked beside the voting, and each liar gets one try.

**A proof's attestation could be of any later block.** If that block was on a fork whose table never took over, the stored proof could never be verified. It must now be of the sealed block's own child.

## What the simulator showed

`tidelab sim --changes` has the operators change stakes, keys, parameters and versions throughout a storm. Some changes are withdrawn, and some give a third of the stake to a newcomer that has no key.
Power cuts, pauses and partitions between the two tables are aimed at each step of a change. Attackers forge transitions and handovers. [bugs](bugs.md) has the six faults that it found.

The first 20,000 seeds stalled twice, and after those repairs twice more. Three of the four were a relay that didn't know that it was no longer one. No seed ever broke safety.
With the last repair, all 20,000 pass, and a healed quorum resumes in 3.1 s at the median and 88 s at worst. Many of them have parameters that nobody would choose.

| In those seeds | |
|---|---|
| Handovers | 31,108 |
| of which with twins among the voters | 9,517 |
| Changes withdrawn | 25,457 |
| Power cuts during a change | 8,639 |
| Partitions between the two tables | 8,659 |
| Ratified rivals that name different electorates | 3,945 |
| Starts two or more handovers behind | 16,155 |

With either quorum dropped from the code, the judge objects within 6 seeds, since it does that arithmetic itself. When we blinded the judge too, 2,500 seeds of each gave no actual fork.
So the simulator would notice a dropped quorum, but it is the model that shows what harm that does.

In `tidelab sim handovers`, half of the stake of 2,000 validators changes hands in three steps. The outage strikes during one step, and takes up to 30% of every table.

| | Runs | Median | p99 | Worst |
|---|---|---|---|---|
| No change | 8 | 1.89 s | 2.87 s | 3.06 s |
| Three changes | 8 | 1.89 s | 2.88 s | 3.62 s |
| Three changes and the outage | 24 | 2.09 s | 3.21 s | 4.01 s |

With the table changing throughout, the 35 attacks on 100 validators made desks wait 6.66 s at worst, in 120 runs (`tidelab sim attacks --changes`).

## What remains

- Ready votes are a second or two old when a change starts. If the new table loses its quorum in that moment or later, the chain waits for it, as it would for any table.
- Faulty validators can sign Ready and then fall silent, and a faulty proposer need not wait for stragglers. If honest new relays that are still fetching the ledger make up the rest of a third, the chain stalls until they have it.
- A validator that slept until every relay that it knew was switched off needs a peer's address.
