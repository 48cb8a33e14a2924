# More slack for ledger nodes (bugs 83, 105)

**The problem.** With relays of 30% of stake away, ledger nodes of another 3.3% could stop all transfers. [The limit](limit-ledger-nodes-that-fail.md) shows that only more relays, or fewer copies of a block, can change that.

| Option | Slack on the bench's 2,000 | Why not, or why |
|---|---|---|
| Store blocks apart from the ledger nodes | 7.5% | Votes would wait for data again, and the process with the vote key would carry every batch. Not built |
| 80% and 256 relays for every network | 7.4% | A small network often shares one machine, and [already has too few cores](bugs/bug-77-collapse-on-crowded-machines.md) for its ledger nodes |
| Cap the reserve at a share of the validators, in the rule that chooses relays | about 7% | The TypeScript client has that rule too, and old networks' relays would change |
| 80% and 256 relays for a network that is founded with 1,000 validators or more | 7.4% | Our first choice, until real machines tried it |
| **The same, only where the founders ask for it** | 7.4% | Chosen |

It costs 58 more ledger nodes, which is 29% more of their work on the same machines. On the [real peak day](full-size.md), 198 relays gave a p99 of 6.6 s and no late row, and 256 gave 13.2 s and 58,246 late rows. Two earlier pairs of runs ranked them the same way.

## The cheapest 7%

The slack is the relays' stake, less 30% and the ledger share. So it takes more relays or a smaller share, and both are parameters.

| Option | Slack | Why not by default |
|---|---|---|
| 248 relays, the fewest that keep the share at 41.7% | 7.0% | On the real peak day, with the same machines and seed, one run each: p99 6.4 s against 4.5, and the last return 34 s against 15. A ledger node alone on its machine executes a peak's block in 260 ms, and with a neighbour in 400 to 800 |
| 244, which is two for each machine | 6.8% | Short of 7%, for nearly the same cost. Not played |
| A core of 71% among the same 198 relays, so a share of 37.7% | 7.3% | It costs no CPU. But beside a faulty third, lost disks of 4.4% would lose a block, where it now takes 8.3%. That gives back most of [bug 1](bugs/bug-1-receipts-for-lost-blocks.md)'s fix, to avoid a pause. Not played |
| Reserves with no desks, lane or forwarding | 7.0% | In real profiles of a peak, the API takes 3% of a ledger node and all its writing to sockets 3%. Executing, checking batches and checkpoints take 57%, and a reserve must do those to be of use. Not built |
| Reserves that only store batches, with Execute at half of the relays' stake | 7.5% | They would do about two-fifths of the work, and forging a result would take 37.5%. Not built |

So the default stays at 3.3%, and misses the aim of 7%. The guide gives the first and the third, each with its price.

## A relay with more stake than the slack

No threshold helps where one relay holds 8.9%. Such a relay logs a warning, and can name a standby machine.

| Option | Why not, or why |
|---|---|
| Two live ledger nodes, and the first verdict counts | A slow one would cost nothing. But peers keep one link for each validator, and address batches to it. Each would need a second identity. Not built |
| A standby that follows as an observer, and is promoted | It would be current when it is needed. But a process can't change its role, and it needs a permit. Not built |
| A standby that waits, and catches up when it is called | Our first choice, last in `cac28be8`: ten lines. But it needed as long as any relay on an old disk, which was up to 142 s on the deep book. And it didn't cover a ledger node that hangs, since the link stays up |
| Blocks for the standby pass through the validator | The process with the vote key would carry every batch, and notices would queue behind checkpoints. Not built |
| **A standby that catches up from its twin all the time** | Chosen. Peers see nothing of it |

The two have the same network key, so each takes the other for the peer with their own number. Catching up then needed one new condition, and it already checks every proof and can start from an empty disk.

The validator can't see the standby get ahead, since it has only the active one to fetch from. So it goes by silence (3 s with a ping unanswered) and by lag behind the chain (8 heights). A ledger node that has never been current is not replaced for lag, or two that both fetch a checkpoint would keep interrupting each other.
A slow ledger node that the chain itself waits for shows no lag, and is replaced only once it is silent for 3 s.

In the test on four validators, one run: the disk of the needed ledger node hung, and a transfer sent then had its receipt after 5.7 s, 0.12 s after the takeover. We have not timed a takeover with 200 peers to dial.
If only the link to the active one is cut, both call the peers until it notices, which takes up to 10 s.

An operator can instead split the stake among validators that are each under the slack. That costs no time at all.

## Version 4: half of the relays' stake

The default stayed at 3.3% above, to keep 41.7% against forgery and lost disks. But a model of random outages of 30% stalled in two of five if a fifth of the other ledger nodes were slow, and slow machines in an outage are far likelier than a malicious third beside lost disks. So version 4 takes the trade that was refused: a certificate needs over half of the relays' stake, and at least 37% of all. The core and the reserve are left only for older versions.

| Simulated: relays with 30% killed, and ledger nodes with 7% starved for 18 s, at 100 rows a second | Relays | Late rows | Worst wait |
|---|---|---|---|
| The bench's table of 2,000 | 198 | 0 of 3,200 | 3.1 s |
| Solana's table of 1,283 | 125 | 0 of 3,200 | 3.2 s |

Under the old rule the second had 1,034 of 3,000 late, by up to 20 s.

**The price.** Forging takes 37.5% in place of 41.7%, and beside a malicious third, lost disks of 4.2% lose a block. `TestAReceiptOutlastsTheDisksOfTheOnlyLedgerNodesThatWorked` shows it: it holds with 40% in version 3, and in version 4 only with 35%. A flat table has relays of 70.3% and was at 37% already, so it gains nothing.
