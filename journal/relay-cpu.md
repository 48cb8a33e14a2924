# The rest of a relay's CPU

**The problem.** A relay and its ledger node were to take half of `62eb38a`'s CPU. On 2,000 validators on 122 two-core VMs, at 3,000 transfers a second, that is 0.11 core, and after [groups](groups.md) they took 0.155.
Profiles from those machines gave 0.033 to desks' signatures, 0.022 to checking leaves' votes, 0.015 to checkpoints and 0.013 to execution.

**We missed, narrowly: on one machine a relay now takes 56% of what it did.** [The second attempt](#the-second-attempt) has the figures. It has not been measured on the VMs.
The first attempt found that every large saving makes some desk wait longer, and kept two changes that save 0.002 to 0.005 core in the simulator.

## What we kept at first

**Leaves' attestations of a proposed block wait 400 ms,** where they waited 150. No receipt needs that certificate, and relays hold enough stake to make it alone. But it took just over 150 ms to come, so relays checked nearly all of those votes a moment
before they became needless. A relay now checks a fifth fewer votes and certificates. That saves little, because those votes came in one bundle, and the pairing for each bundle is about half of the cost.
The price is that with much stake away, a block is reported attested up to 250 ms later, or only as final.

**Checkpoints are saved between two pairs' votes.** Pairs of heights near a checkpoint took 1.25 s on the VMs, against 0.95 s. A relay began to save when one of four heights became final. But a closing block becomes final
in the middle of the next pair's voting, so half of the relays began just then. Now each begins as a pair ends, in one of three turns. This saves no CPU, and we have not shown on VMs that it was the cause.

    tidelab workload --out DIR --validators 700 --accounts 1000000 --bonds 50000 --seed N --duration 32s
    tidelab sim play --workload DIR --computers 43 --slowness 1 --seed N

The outages last 24 s, with `--scenario outage --victims random --means pause`, and `--fault-at` 8.6, 9.2 and 9.8 s for 15, 14 and 14 s. Each cell has seeds 1, 2 and 3.

| | Before, `d63c810` | With these two | And longer gathering, `04b8957` |
|---|---|---|---|
| Healthy: a relay's cores | 0.134, 0.127, 0.128 | 0.132, 0.125, 0.125 | 0.125, 0.119, 0.119 |
| p99, s | 2.85, 2.81, 2.74 | 2.85, 2.78, 2.73 | 2.84, 2.78, 2.74 |
| Worst, s | 3.01, 3.11, 2.86 | 3.00, 2.96, 2.82 | 2.99, 2.95, 2.85 |
| 30% freezes: a relay's cores | 0.130, 0.138, 0.122 | 0.126, 0.133, 0.118 | 0.119, 0.126, 0.112 |
| p99, s | 3.03, 2.99, 3.05 | 3.08, 3.04, 2.99 | 3.06, **3.37**, 3.02 |
| Worst, s | 3.37, 3.65, 3.41 | 3.35, 3.64, 3.36 | 3.26, **4.12**, 3.45 |

On real processes, 500 validators on one 32-core machine for 48 s, we ran the first and last columns in turn. A relay took 0.150, 0.144 and 0.128 core before, and 0.127, 0.127 and 0.124 after. The first two runs
of the old build waited longest for the machine's host, so the last pair is the one to believe. We did not run the middle column there.

## What we dropped

**Gathering for half of the time to the next block** (`e1d4817`), and not a third. It cut desks' signatures from 1,320 to 1,030 a second, and saved 0.006 core. We had argued that the first group would leave in time to be sent again, and
that the worst wait in a failure would grow by about 0.1 s. In the second outage above it grew by 0.5 s: a row was gathered for 0.7 s, and its relay then froze with it. That wait is the figure that matters most, so we took the change out.

**Fewer bundles of leaves' votes.** One seed, at 500 transfers a second and the default slowness, with the longer wait for attestations:

| Between bundles | Healthy: cores, median wait, p99 | 30% away |
|---|---|---|
| 40 ms | 0.140, 1.82 s, 2.85 s | 0.166, 2.02 s, 3.14 s |
| 67 ms | 0.133, 1.82 s, 2.85 s | 0.158, 2.03 s, 3.14 s |
| 80 ms | 0.130, 1.82 s, 2.85 s | 0.155, 2.05 s, 3.17 s |
| 100 ms | 0.126, 1.81 s, 2.85 s | 0.154, 2.10 s, 3.17 s |
| The first at 200 ms | 0.120, 1.90 s, 2.91 s | 0.157, 2.35 s, 3.41 s |

This is the best lever that we found. It is part of [the bound on a round](anchors.md), so the gap is chosen there. Holding back only the votes of leaves in other regions saved 0.003 core, and we dropped that.

**Leaving late votes off the roll.** We had guessed that they were dear. They are under 2% of the votes that a relay checks.

**A quicker checkpoint.** One pass over the pages, accounts spelt in order and varints without branches saved 6%, 4% and 11% of it, with both builds on one core in `BenchmarkBlocks`. That is 0.001 core, for some 60 lines.

## The second attempt

These were measured only together.

| Change | Saves | Costs |
|---|---|---|
| Desks send [groups](groups.md) by a timetable: five for each block, where there were ten | A third of the signatures | A row is gathered for up to 0.9 s. A relay that dies meanwhile would cost it a block, so the client pings that relay every 200 ms |
| Behind a backlog, a group grows for up to 2 s | Signatures, when relays have no time to spare | A caller's cancellation is noticed that much later |
| A batch's signatures are checked as they are packed | Encoding and parsing one instruction of each group again, and parsing every body twice | Nothing that we know of |
| A checkpoint every 32 heights, not 16 | Half of a sixth of a ledger node's time | A proven statement takes up to 48 s, not 24. A restart replays 0.1 s of CPU more on average, and a snapshot is twice as old |
| A lane keeps its goroutines | 2% of a ledger node's time, which went on growing stacks | A few idle stacks |
| Unchecked batches are indexed only once a desk submits | A map entry for each instruction, on the relays that have no desks | The first submission after a pause builds the index |
| Bundles' signatures are checked with the library that checks desks' | Half of that check | Nothing that we know of |

Both builds ran in turn on one 32-core machine that did nothing else, with real processes: 500 validators, 50 of them relays, at 3,000 transfers a second. The new one had `--clients 3`, so that its groups are as small as those of three machines of desks.

    tidelab workload --out W --validators 500 --accounts 1000000 --bonds 50000 --duration 64s --seed 1
    tidelab bench --workload W --out R --clients 3

| Three runs each | `62eb38a` | `c379a59` |
|---|---|---|
| **A relay with its ledger node, cores** | 0.253, 0.199, 0.193 | 0.123, 0.108, 0.111 |
| Of which the ledger node | | 0.081, 0.070, 0.072 |
| The busiest relay | 0.326, 0.253, 0.245 | 0.155, 0.132, 0.146 |
| A leaf | 0.014, 0.012, 0.011 | 0.012, 0.011, 0.011 |
| A relay's memory, MB | 140, 138, 137 | 174, 175, 175 |
| A relay sends, KB/s | 527, 531, 534 | 373, 375, 377 |
| p99, s | 3.08, 2.72, 2.73 | 2.74, 2.68, 2.71 |
| Worst, s | 4.00, 2.89, 2.83 | 2.88, 2.81, 2.83 |
| Late rows, and promises that the audit found broken | none | none |

The medians are 0.199 and 0.111 core. The first run of `62eb38a` waited far longer for the machine's host than any other, and without it the ratio is the same.
Waits did not change. Memory grew by a quarter, since a relay is now two processes. A third of what is left is the validator's, which no transfer touches.

## Not built

- **Hashing only the members' lists that changed.** At this rate every member trades in every interval. Hashing a list in parts would change the proof of a statement.
- **Forwarding leaves' votes unchecked,** or from only one uplink at first. A faulty leaf or uplink could then send a round to the anchors although its collectors are honest.
