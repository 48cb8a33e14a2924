# The client's failover

**The problem.** A healthy wait is already up to two block intervals plus the network. Whatever a desk loses to a bad
node comes on top, and in an outage several of its nodes fail at once. A killed node closes its socket, but one that is
paused, cut off or censoring gives no sign, and one that lies gives a false one.

**The design** (`client/parcel.go`, `client/roster.go`). As first built: eight warm nodes (now twelve), relays first. Instructions are gathered for 4 ms
and sent to two of them, on a stream that pushes receipts back; the first verified receipt wins. Every 25 ms one rule is
applied to every outstanding parcel: enough nodes in good standing must hold it. A node loses its standing if:

| It | Which catches | After about |
|---|---|---|
| closes the stream | killed, catching up | 25 ms |
| doesn't acknowledge | paused | 250 ms and two round trips |
| is behind another node's verified final block | cut off | 400 ms and a round trip |
| gets nothing through while others do | censoring, cut off | 0.8 s or more; a parcel gets a further copy after half of that |
| completes a block that should have held a parcel | a censor that lies, withheld receipts | 3 to 5 s |
| sends a false proof, or a receipt for other terms | forging | at once; it is kept away for 10 minutes |

All but the first two and the last compare a node with others or with a verified block. So a stall blames nobody, and
timers alone never send more than four copies of anything.

## One copy or two

`BenchmarkWait` in `client`: real API servers and ledgers on loopback, a stand-in for consensus with 2 s blocks and 200 ms
to reach the proposer, 1,000 transfers/s for 12 s. Three of the client's eight nodes fail just before a block closes. Seconds; the
worst of three runs, at `e944ca0`.

| Fault | One copy: p99 | worst | Two copies: p99 | worst |
|---|---|---|---|---|
| none | 4.22 | 4.25 | 4.22 | 4.25 |
| killed | 4.23 | 4.28 | 4.22 | 4.27 |
| paused | 4.26 | 4.38 | 4.25 | 4.38 |
| cut off | 4.39 | 4.70 | 4.32 | 4.63 |
| catching up | 4.24 | 4.29 | 4.28 | 4.36 |
| overloaded | 4.23 | 4.30 | 4.25 | 4.31 |
| censoring | 4.34 | 4.51 | 4.25 | 4.38 |
| censoring, and saying that it has spread | 8.07 | 8.33 | 7.54 | 8.32 |

Failover itself added at most 0.16 of a copy per transfer. Then on real validators (`tidewater bench`: 32 of them, 3,000/s, the 29
smallest paused for 25 s), in three pairs run side by side. The machine was busy with other work, the second pair most of all,
so only the comparison within a pair means anything.

| Pair | One copy: p99 | worst | desk's cores | Two copies: p99 | worst | desk's cores |
|---|---|---|---|---|---|---|
| 1 | 4.85 | 5.38 | 0.22 | 4.61 | 4.88 | 0.31 |
| 2 | 11.09 | 11.90 | 0.15 | 8.65 | 10.25 | 0.19 |
| 3 | 4.74 | 5.29 | 0.13 | 4.74 | 5.25 | 0.16 |

**We guessed wrong** that the second copy would hide most failures. It barely changes the worst wait, because some parcel
always has both copies on failed nodes; fast detection does the work. It was no worse in any real pair and better in two, perhaps
because the quicker of two nodes answers, so it stays as the default. It costs a second signature check at a door, 17 µs
with half of the transfers DvP. `Options.Copies` turns it off.

## Cost

The client alone in its process, against the same stand-in, with instructions signed beforehand and half of them DvP:

| Rate | Cores | Per transfer | p99, with 100 ms to the proposer |
|---|---|---|---|
| 3,000/s (two runs) | 0.23, 0.26 | 78, 85 µs | 4.16, 4.11 s |
| 50,000/s (one run) | 0.82 | 16 µs | 4.43 s |

At 3,000/s it is mostly waking up for small messages. A receipt in a block of 6,000 is 603 bytes beside the shared proof, and takes 3.8 µs to check.

In a 44 s stall of 12 real validators at 1,500/s (one run), some 70,000 transfers were waiting. The first receipts came 0.41 s after the
partition healed, and all of them within 5 s.

## What is left

A node that drops an instruction and *says* that it has spread is found out only by a final block, which doubles the wait
of those whose every copy went to such nodes: 8.3 s. Asking further nodes whether they have seen it would be quicker, but would
cost every transfer something for a case that already ends within 10 s, and only until the liar is suspected. It was not built.

## Nodes that hear but aren't heard

With 10 of 13 relays (26% of stake) behind a one-way partition, the worst wait was 12.1 s: they kept up with the chain, and said in good
faith that a parcel had spread. A copy at a signer of the newest certificate gave 9.9 s, because such relays make certificates of
their own. A copy at a signer of *each working node's* newest certificate gives 6.2 s (bd7bc97; one run each). First copies also avoid
a node that is missing from another's last three certificates, since what it batches floods the rest when the partition heals.
