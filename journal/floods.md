# Sharing blocks among members

*Partly superseded by [lanes](lanes.md), though members still share blocks by weight.*

**The problem.** There are no fees, and members can sign far more than validators can check. First come, first served let one member make the others wait 42 s.
Our first answer held back any member with more pending than all the others together, and more than an allowance that grew and shrank with blocks' lateness.
Beside it stood a reserve for each batcher, and turns for batchers in a full block. That brought one flooder down to 8.4 s. But two members together passed the
test, and a validator's replays counted against their innocent sender.

**What we did.** Weighted fair queueing, with weights in the genesis: [docs/specification/network.md](../docs/specification/network.md#shares) has the rules. Every limit is a *dynamic threshold*, as in
a switch's shared buffer (Choudhury and Hahne, 1998): each party may have as much as is still free. It needs no count of the flooders, and never fills.

**Measured** with 16 validators, of which 8 are relays, on 6 cores of a busy machine. That is half a core for each relay. 180 members send 1,000 transfers a second, and the waits are theirs.

    tidelab workload --out W --validators 16 --rate 1000 --duration 45s --fault-at 10s --fault-for 25s --scenario greedy-members    # or replay
    taskset -c 0-5 tidelab bench --workload W --out O

| Ten members offer 100,000 a second | p99 | Worst | Rows late |
|---|---|---|---|
| Allowances and reserves | 31.5 s | 34.5 s | 23,842 |
| Fair queueing, as first built | 10.1 s | 13.6 s | 481 |
| Unchecked batches count as backlog, and a flood's are checked last | 6.4 s | 7.1 s | 0 |
| As kept, two runs | 6.8, 5.2 s | 7.9, 6.6 s | 0 |
| As kept, with 32 relays at 0.4 core each, and 3,000 honest transfers a second | 5.3 s | 7.9 s | 0 |

The first row also had leaves that executed, and no closing block, which is worth 2 s of the difference. With 30% of stake replaying, and so every block full, the worst waits of two runs were 3.0 and 3.2 s.
**Neither has been measured at full size.** There 200 relays can begin a flood at once, before any sees the others', and by arithmetic overshoot the backlog about four times.

**What we had wrong.** We shared out blocks, but what runs out first is the time to check signatures. Batches waiting for their check belonged to no member yet, so batchers saw room
that wasn't there, and 39 MB piled up against a bound of 19. And we checked the smallest batches first, so an honest batch that had grown large waited behind the flood.

**Not built.**
- *A quota at each relay.* A desk uses a few relays, and a flooder all 200.
- *Equal turns for batchers.* Honest load is at about a dozen relays, which would get a sixteenth of a block between them.
- *A line for each member at each batcher.* It needs no test for replays, but ten flooders then have 2,000 lines.
- *Shares as a rule of validity.* A batch mixes members, and relays differ about what is a replay, so honest blocks would be invalid for some.

## Censors that stuff their blocks

A full block used to be excused whatever it left out. The schedule is public, so 30% of stake can be the first proposer of 30 heights in a row, and in the simulator it kept desks waiting 64 s.

Refusing every block that differs from one's own choice would hand the attacker a better weapon: it could give each relay a batch of its own, and have every honest proposer refused.
So the test must not depend on what else the judge has been shown. The proposer first takes every batch whose rank, *behind those already taken*, is under a bound at which they
must all fit. A judge can check that from the block alone. And it counts only a batch that was passed over once, and that it has since listed to the proposer.

At first the judge used its own record of which copy of an instruction had come first. Members that sent every relay the same instructions then had honest blocks refused,
since each relay had seen its own copy first. `TestTenMembersThatFloodDelayOnlyThemselves` now counts refusals.

## Instructions that are dear to execute

Others' wait in a flood is a few times what a relay takes over one block, and with plain floods it is 9 s already. A review found that a block of open trades takes several times as long to execute.
So everything but a plain transfer now counts for 300 bytes more than its size, and a `CANCEL` for 500: in a batch's limit, a block's limit, the ranks and the backlog.

This is the processor time to execute one full block of short instructions, beside one to two million open trades. Each is the median of five, on a busy machine; another run's figures differed by up to 40%.
It leaves out the signatures, of which a surcharged block has under a third as many.

    go test ./internal/ledger -run xx -bench FullBlock -benchtime 5x -cpu 1

| A block of | By size alone | | With surcharges | |
|---|---|---|---|---|
| plain `FOP`s | 51,100 | 322 ms | 51,100 | 315 ms |
| trades that wait | 48,300 | 688 ms | 14,600 | 212 ms |
| dated trades | 47,600 | 442 ms | 14,600 | 152 ms |
| unmatched sides | 51,100 | 700 ms | 14,900 | 233 ms |
| sides that match, and then wait | 48,200 | 923 ms | 14,600 | 294 ms |
| `HOLD`s | 55,100 | 836 ms | 15,200 | 231 ms |
| `CANCEL`s | 55,100 | 1,558 ms | 10,200 | 295 ms |
| `OPEN`s | 55,100 | 299 ms | 15,200 | 76 ms |

We had guessed that entering a trade was dearest, and began with 400 bytes for everything. That left a block of cancellations at 421 ms, and gave honest trades less room than they could have.
Payouts and governance have the usual surcharge, and were not measured.

**The price.** A block holds about 12,000 waiting `DVP`s. So 10,000 a second need a full block and its closing block every 1.2 s, and some wait for a second block.

**Not built.**
- *A limit on dear instructions, beside the one on bytes.* A block could be full of both at once, and members would need a line for each.
- *A cost that depends on the ledger,* such as whether a side matches. Relays vote before they execute.

**On a network,** so far only of four relays on one machine. With 10,000 trades a second that may wait, those that settled had a p99 of 2.3 s. Of 20,000 sent at once, the last to settle took 2.5 s.
With ten members offering 100,000 waiting trades a second (the bench's `flood` with `"waiting": true`, and the first surcharge of 400), the others waited 2.7 s at worst.
