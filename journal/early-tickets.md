# Clocks that are only a little wrong

**The problem.** The grey day's p99 was 4.6 to 5.1 s, and we had blamed slow disks and stutters. But the steps of each block showed 9 to 14 *thin* blocks in a run, with a fifth to a half of the usual rows. All had tickets, and nearly all the slow rows were those that they had left out.

**The cause.** A poll can't show that a clock is 1.5 s wrong.

- A relay with a fast clock opened every height 1.3 s early, gave up on the first proposer, and proposed with its ticket. Nobody backed that yet. But if the first proposer turned out slow or absent, the stale candidate was the only one at hand.
- A relay with a slow clock now and then saw a block ratified before it had opened the height. It then paced the next by the slot before, and so opened that at once, and the next few early too.

| Option | |
|---|---|
| Move the whole opening by what the last heights showed | Argued only. First proposers would then follow one another, and after a slow spell the network could stay late for good |
| Send clocks' readings with candidates | Argued only. It changes a message, for a matter of timing alone |
| Back an early candidate last | Argued only. A slow clock finds every candidate early |
| **Hold back only one's own ticket** | Kept. The relay does so if three first proposers in a row have won though they seemed over a timeout late |

And a height that a candidate has won before it opened now counts as a slot.

On 2,000 validators the next grey day had one thin block. Its p99 around the worst fault was 3.94 s, and its worst wait 5.09 s. Clients and ledger nodes had changed too.

**The price.** If faulty first proposers win late three times in a row, tickets come up to 2 s later until an honest first proposer wins. A fast clock still wastes its own turn as first proposer, and proposes early for three heights after a start.
