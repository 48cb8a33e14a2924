# When 600 validators start at once

**The problem.** With 16 validators on each two-core machine, what most delayed desks was not an outage but its end. The processes that started
took the processor from those that had never left. And with 443 relays, links to slow peers timed out and were dialled again, over and over.

All figures are from one 32-core virtual machine that others were using, with a genesis of 2,000 validators and a million accounts.
Old and new ran in turn. None of this was measured on many machines.

## What a start costs

A leaf's start was about 45% decompressing the table's vote keys and 23% parsing the genesis. A node now keeps both in binary, in `genesis-cache`.
These are milliseconds of processor time until 0.3 s after the node says that it has started:

| | Before | With the cache |
|---|---|---|
| A leaf | 167, 181, 191 | 52, 58, 65 |
| A relay | 629, 631, 613 | 439, 448, 389 |

The first start, and one on an empty disk, cost what they did. Decoding keys only when they are needed would not have helped, since the first certificate needs nearly all of them.
What is left of a leaf's start is spread thin: Go's initialisation is a tenth, and the list of addresses less. A relay's is mostly reading its positions, which we left alone.

A relay also used to listen for peers while its ledger opened. The kernel accepted their calls, and the relay then both answered those and dialled the same peers. It now listens last.

## Who gets the processor

Three threads, each with 30 ms of work every 100 ms, stood for the validators that carry on. Five leaves and a relay started beside them, on two cores.
These are the worst delays to a piece of that work, and the times until the relay's ledger was open, in milliseconds:

| | Worst delay | Open after | With two busy loops as well: worst delay | Open after |
|---|---|---|---|---|
| No starts | 4, 11, 10 | | | |
| Before | 326, 315, 356 | 1,035, 1,404, 1,178 | | |
| With the cache | 118, 128, 187 | 603, 671, 796 | 228, 338, 837 | 1,435, 860, 772 |
| **And starting at a niceness of 5** | 72, 95, 68 | 606, 785, 788 | 166, 175, 248 | 2,504, 2,432, over 2,500 |
| The whole process at 10 | 41, 48, 32 | 686, 876, 648 | 133, 82, 280 | over 2,500, over 2,500, 2,285 |

We kept 5, because a relay must also be back within 10 s. **On a machine that is always busy, it makes opening a ledger two or three times slower.**
It does nothing between processes in different control groups, such as separate containers, whose shares the kernel sets first.

That lowered only the thread that starts. [Later](many-relays.md) the whole process came to stand back until it is of use, and the two added up: a validator started at 10, and a ledger node opened at 17.
Nobody had chosen those figures, so we removed the first mechanism, and they started at 5 and 12, [then at 10 and 15](many-relays.md#votes-queued-behind-ledgers-for-the-cores), and [now at 0 and 5](bugs/bug-22-returning-nodes-starved.md). A process that may not raise its priority again now starts as in the row "With the cache". We have not measured small machines since.

Checkpoints, repairs and serving still run at the usual priority. In a Go process that is voting, a thread that the kernel holds back also holds up every garbage
collection and every lock that it has taken, and votes wait for both. That is only argued: we did not try it.

## The runtime's monitor

An eighth of a leaf's samples were in Go's monitor thread, which naps for 20 µs at a time whenever the process has just woken. A timer slack of 1 ms stretches those naps.
This is 40 validators at 3,000 transfers a second, in cores:

| | Before | With the slack |
|---|---|---|
| A relay | 0.182, 0.178, 0.186 | 0.151, 0.165, 0.159 |
| A leaf | 0.0144, 0.0138, 0.0150 | 0.0108, 0.0127, 0.0123 |
| Desks' p99, ms | 2,663, 2,635, 2,707 | 2,555, 2,604, 2,612 |

4 ms gained nothing more. The bench's desks had the slack too. Timer interrupts are dear on a virtual machine, so expect less on bare metal.

## Links

[A timeout of 2 s](network.md#a-healed-partition-must-heal-at-once) made a healed partition heal at once, but it could not tell a partition from a peer that was slow or paused.
Since Linux 6.15 the wait between retransmissions can be capped instead. We dropped every incoming packet with a socket filter, and timed the first new message after the heal, once:

| Partition, s | 1.0 | 1.8 | 4.2 | 8.5 | 15.3 | 30.7 |
|---|---|---|---|---|---|---|
| The slower direction, s | 0.82 | 0.71 | 1.10 | 0.91 | 0.09 | 0.14 |
| The connection | kept | kept | kept | kept | new | new |

The price is that a machine which vanishes is reported after about 15 s instead of 2, so the layers above must go by its silence. Older kernels keep the timeout.
On any kernel, dials that fail now take turns. With 1,000 peers away a validator made 1,000 dials a second, and now makes 32.

All that one call of the engine sends to a peer leaves in one write, which the caller makes. We did not measure that by itself.

## Checking a certificate

| Two pairings | Adding 600 keys | Hashing the message | The signature's subgroup | The key's subgroup |
|---|---|---|---|---|
| 1.3 to 1.5 ms | up to 1 ms | 0.1 ms | 0.06 ms | 0.07 ms |

Only the keys were worth attacking. Their sum now starts from the nearest of eight recent ones. `BenchmarkVerifySumInAnOutage`, where each certificate lacks the
same 600 signers and 100 of its own, went from 2.13, 2.10 and 2.34 ms to 1.55, 1.60 and 1.61. If each certificate had quite other signers, there would be no gain.

## Catching up

Three ways of doing work twice showed in tests on a simulated clock:

| | Before | After |
|---|---|---|
| Requests for 24 blocks, over a link that makes every answer late | 55 | 24 |
| Bytes fetched of a block of which every ninth batch, 0.3 MB, is missing | 2.4 MB | within a tenth of that 0.3 |
| Requests to peers that are behind, while four are level | most of them | none |

The first cure that we tried let one overdue request in each 0.6 s be made again, and still made 32. Now none is while answers keep coming.
With 89 of 99 relays silent, that makes a return up to 0.6 s slower. `BenchmarkReturn` did not change, so a crowd still serves itself.

**These do not make a starved relay's return quick.** In a run of 48 validators where returning relays got 0.1 to 0.2 core, the last took 16 s. The one that we traced
fetched no more than it needed, and used about 2.5 s of processor time. So 10 s still needs a quarter of a core. And an archive still fetches what it missed a second time, with signatures, once it is level.

## After a long absence

A validator is to vote within 6 s of its start, however long it was away. It fetches no blocks, so the number of heights that it missed costs nothing. What does cost time is finding the others, if they have replaced their keys meanwhile.
It used to wait 1.5 s for its old peers before it asked for an introduction. Now it asks at once if its newest block is over five minutes old.
A validator that was only restarted still waits, because hundreds of those start together, and each question takes a handshake.

In the simulator, three of ten validators slept through 80 handovers and 2,700 heights, and one of them lost its disk. Over eight seeds, the last of the three voted after 5.1 to 6.7 s before the change, and 3.1 to 5.1 s after it.
`TestAValidatorVotesWithinSixSecondsHoweverLongItWasAway` plays that. The time still grows with the number of handovers missed, since each has to be checked, and one answer holds at most 256.

With real processes on one machine, 14 of 60 validators (30% of stake) were away for 12 minutes at 3,000 transfers a second, which is longer than the ledger remembers refs.
The last of them voted 3.4 s after its start, and the last ledger node had caught up after 4.8 s. No row waited over 3.5 s. That is one run, at `24d4cd3`, and it has not been made on 2,000 validators.

    tidelab workload --out W --validators 60 --accounts 1000000 --bonds 50000 --scenario outage --victims random --fault-for 12m --duration 13m --seed 7
    tidelab bench --workload W --out R
