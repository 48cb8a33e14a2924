# Hundreds of nodes on one machine

**The problem.** `tail-stampede` on 500 validators and 32 cores had waits of 13 to 44 s, and `siege-3000` on ten cores 24 s. We had put both down to full cores.

## The stampede waits for the disk

We sampled each kind of process and the disk every second, on quiet AMD EPYC machines, with the workload cut down to the kill and the return. With everyone up, the 137 ledger nodes take 15 cores, the validators 11, and the desks 2.

| Three runs each | Cut to | Worst waits |
|---|---|---|
| `13152dee` | 77 s | 12.9, 16.0, 28.8 s |
| Returning ledger nodes strictly by turns, eight in each 3 s | 77 s | 15.0, 30.7, 21.2 s |
| Later code, with its data on the one disk | 56 s | 17.2, 10.9, 14.0 s |
| **The same, with its data in memory** | 56 s | **5.6, 4.5, 3.7 s** |
| On the disk, with cores shared by stake and books that trickle | 56 s | 13.8, 16.2, 13.3 s |
| And pieces that trickle | 56 s | 12.0, 11.1, 12.6 s, with 1,971, 3,110 and 19,602 rows late |

Every relay was an archive in the first two rows, and in the first run of the next two. So **the cores are enough, and the disk is not.** In the worst pairs of blocks every step was slow, and the disk's flushes fell from about 2,000 a second to 100. Each vote needs two.

| One ledger node writes | MB | For all of them |
|---|---|---|
| At 3,000 rows a second | 0.8 a second | 110 MB a second |
| In a new network's first 12 s: two sets of books, and a whole checkpoint | 81 | 11 GB |
| In the 20 s after its return: pieces, and repairs of its history | 25 | 1.9 GB |

The disk wrote under 500 MB a second. A node that is killed before it has saved its first books writes them at its return, which the cut makes likelier.

Large files used to go into the disk's queue as fast as they were made, and a block that needed the books' hash waited for that. They are now made in the page cache, and *trickle* out: 128 KB at a time, each awaited. So do a checkpoint's pieces, unless over 64 wait.
We did not add pauses between the parts, since the watchdog would take those for a hang. The price is a round trip to the disk for each part.

## Cores by stake

A block needs ledger nodes with 42% of stake, and each does the same work. Sharing a machine evenly makes all of them finish last. So among over 32 relays, one with less than the mean stake is up to six steps nicer.

With 128 validators, 40 of them relays, on five cores and in memory, the worst wait went from 13.2 to 6.2 s, and the late rows from 5,092 to none. That is one run each, and we gave the desks a higher priority, to match their share of a larger machine.
In neither did most returning ledger nodes catch up before the load ended. **The price** is that small relays fall behind first: twice, a new network of that size was not all voting after 28 and 36 s, where it was without the change. It showed no gain where the disk was the limit.

## The siege

Two costs grew with the trouble.

- **A relay that was catching up paid for 240 handshakes a second,** since 180 clients called it anew after each refusal. Handshakes alone were 19% of such a node's time, and 8% of the desks'. A client now keeps that connection.
- An attacker has its ledger node in its own process, which allowed it only a validator's garbage. With a ledger node's, four attackers took about 1.4 cores in place of 1.9.

| Validators and cores, with 180 clients | Commit | Seed | Worst wait outside the stall | Late rows |
|---|---|---|---|---|
| 18 on six | `13152dee` | 904830 | 29.8 s | 19,966 |
| | With these, and that day's other changes to clients and ledger nodes | 904830 | 9.6 s | 0 |
| | The same | 517703 | 8.9 s | 0 |

We did not time the kept connections by themselves. The worst waits are in the burst while 30% censors.

**There is little margin.** Two more runs collapsed while other programs shared their cores. With 30 validators on ten cores, four of them taken, 610,093 rows were late and 5,959 had no answer when the run gave up. The first 78 s with 18 on six lacked 1.7 cores for 16 s, and took a minute to recover: 105,382 were late.
The desks' one process fell furthest behind, and sent up to 59 s late. We have no run on ten quiet cores.

## Not built

Checking two certificates with one final exponentiation would save about half a core of 32. The second set of books comes only from the devnet's start time of zero, but a real network takes one every day.
