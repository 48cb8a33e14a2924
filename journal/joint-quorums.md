# Changing the table without a pause

**The problem.** Validators, stakes, keys and parameters have to change while blocks keep coming, and a change must never stall the chain or fork it.
The three signing rules rest on quorums of neighbouring heights sharing an honest validator. Two tables' quorums need share nobody.
[protocol.md](../docs/specification/protocol.md#9-changing-the-table) has the design, and [handovers](handovers.md) the formats.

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

## A false Ready

Faulty stake signs Ready, its proposer starts the change at a bare quorum, and it then stops voting. The chain waits for honest new relays that are still fetching the ledger, with 70% of both tables honest and connected.
Waiting for stragglers was only a courtesy of honest proposers. The attack `false-ready` plays this, with a fifth of the stake going to leaves that take the full 30 s.

| Option | Why not, or why |
|---|---|
| Ask for 97% | It is the only number that a lie can't reach. But no change would go through with 30% away. |
| Let a started change be abandoned | The faulty would vote until the old table had retired, and stop then. |
| Those who are not ready object | Faulty stake of 4% could then veto its own conviction. An objection with a time limit is just a wait. |
| A validity rule in heights, or in blocks' time | A proposer can hurry the heights by backdating. Blocks' time runs on through a power cut, when nobody is fetching. |
| **Each relay waits by its own clock before it backs such a start** | Chosen. It changes no signing rule or format: it is one more reason to refuse a candidate, like a time that runs ahead. |

| 100 validators | Worst wait |
|---|---|
| Before, 12 seeds | 31.0 s |
| 12 intervals, 24 seeds | 10.1 s: a leaf with faulty uplinks learnt of the change 3 s late |
| **13 intervals,** 60 seeds | 6.4 s, and 5.4 s in 3 seeds of 2,000 validators |

The wait runs from the proposal, and no longer from the first quorum, so that a change with 30% away still starts within about 32 s. Relays that restart wait again, and refuse what the others would back.
That costs an iteration or two at each height. Half of emergency mode's candidates leave the start out, so it never costs the transfers. We first had them all leave it out, and a network with no sequential iterations never changed again.

**No design closes the rest.** Take a validator that lacks the new build, or a key that it asked for. Only a person can mend that, so no wait is long enough. If such stake holds over 3.3%, a change that starts needs some votes that may be lies.
And if it doesn't start, faulty stake of that size can play the same part, and block every change for good. So we count such a validator as offline, as the promises count a bad upgrade. For upgrades the choice is one number: at 97% for 90%, none could
ever stall the chain, and 3.3% of stake could hold each one up until it was retired.

## What remains

- Ready votes are a second or two old when a change starts. If the new table loses its quorum in that moment or later, the chain waits for it, as it would for any table.
- A validator that slept until every relay that it knew was switched off needs a peer's address.
