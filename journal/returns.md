# What a return costs its neighbours

**The problem.** When 1,600 validators returned in `tail-stampede` on the standard deployment, the worst wait was 14 s. With the validators spread evenly over the machines it was 5.9 s, on the same code but for logging and a refactoring. The last ledger node then took 20 s, where 15 are allowed.

## Where the time goes

On each machine the leaves' starts took about 1.2 s of processor time, and the first pair of blocks took 3.4 s in place of 0.5. The disk was idle. After that the mean machine was a quarter idle, and only those of the largest relays were full.

To measure one return we ran 30 validators of a table of 2,000, and restarted 20 leaves on two cores of a shared Xeon VM.

| Processor ms | With its disk | On an empty one | The floor, estimated |
|---|---|---|---|
| Packages' initialisation | 8 | 8 | 2 |
| The genesis | 10 | 40 for the JSON, 90 for the keys | 4, and 90 on an empty disk |
| Addresses and the roster | 13 | 13 | 2 |
| Collecting garbage | 10 | over 10 | 0 |
| Handshakes, first certificates, and the rest | about 40 | about 60 | 15 |
| **In its first two seconds** | **85** | **220** | **25, and 110** |

An idle leaf takes 0.009 core there, mostly for pairings. Of its 42 MB, 11 are its own, and the rest is the program, which all share. A ledger node with no rows and no desks takes 0.011 core at full size.

## Starts stand back

The profile is flat, so we changed who waits. A validator reads its files on one thread of low priority, which then ends, and collects less garbage meanwhile. Unlike [bug 22](bugs/bug-22-returning-nodes-starved.md)'s rule, that lasts for a fixed amount of work.
Two busy processes with a ledger node's priority stood for the neighbours. These are two runs each:

| | A neighbour's 0.3 s of work took | The last leaf with a disk had started | Processor ms in 4 s: with a disk, and without |
|---|---|---|---|
| `6bec8f30` | 1.4 to 2.6 s | 0.7, 0.9 s | 137, 400 |
| `cac28be8` | 1.65 to 1.84 s | 0.8, 0.8 s | 126, 281 |
| A niceness of 8 | 1.1 to 1.4 s | 1.1, 1.0 s | 127, 271 |
| **Of 14** | **0.66 to 0.74 s** | 1.5, 1.4 s | 110, 279 |

So a start still takes about three times its floor. Decoding keys only when a certificate needs them would put that work before a vote, just as stake drops. We did not build it.

## Turns for ledger nodes

Most of the ledger nodes that took over 14 s had spent 7 to 13 s in [the random wait](bugs/bug-77-collapse-on-crowded-machines.md), though few machines had a second one to take turns with.
We tried doing without it, in a `tail-stampede` of 62 s with 500 validators on 32 quiet cores, three runs each in turn:

| | Worst waits | Late rows |
|---|---|---|
| No wait, `71703eeb` | 43.8, 30.4, 24.5 s | 120,000, 77,000, 50,000 |
| 7 s at most, `e08fe3b9` | 33.1, 17.4, 16.0 s | 83,000, 27,000, 41,000 |

So the long wait stays. But a machine now has one turn for every eight cores, and at least one, and a relay that gets a turn starts its ledger node after a second. The simulator has no turns.
That machine of 32 cores is nearly full with no fault: its 137 ledger nodes take 18.

## Less for the relays that stayed

We counted the simulator's packets by kind, on 2,000 validators, in the 16 s around a return. Each figure is one run, with and without these three changes together.

| | Before | After |
|---|---|---|
| Leaves spread their calls to a large relay over 8 s in place of 4: ends of handshakes in a stampede | 120,000 | 113,000 |
| A ledger node that is far behind fetches no batch while it waits to hear what its peers hold: requests after a thaw | 37,000 | 10,000 |
| It asks a quarter as many peers what they hold, once 32 can serve it: questions after a thaw | 44,000 | 23,000 |
| The worst wait in the stampede | 6.1 s | 4.9 s |
| The worst wait in the thaw, at 10,000 rows a second | 8.7 s | 8.4 s |

The thaw is bound by ledger nodes' checking and executing, so it hardly gained. The price of the first change is that a leaf may lack some of its uplinks for 8 s after its start.

Two changes were not timed by themselves, and the simulator has neither. Handshakes compute one at a time for every four threads, so a vote doesn't queue behind hundreds. And peers that refuse connections are dialled 8 times a second in all, in place of 32.

**Left as it is.** In the stampede, relays send 120,000 packets with digests of nonces, since a digest goes to every relay if the proposer isn't known, or has left it out once. Sending it to fewer would weaken the rule that gets a nonce into a block.

## Wrong guesses

We suspected syncs, and a program that had grown from 39 to 56 MB. Neither shows in the profiles. We also took the 14 s for a cost of the code. It came with 23 validators on some machines, and three machines lost.

## Small networks

The low priority has a price. On a machine with six runnable threads for each core, restarted validators of a ten-validator trial took 7 and 10 s to vote, and two trials ended before one had caught up. We took the niceness for the cause, without proving it.
So only a validator whose genesis file has 512 KiB or more now starts quietly. Large networks keep both the gain and the price.
