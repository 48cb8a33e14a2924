# A bound on refs: a stamp, and a window of ten minutes

*Superseded by [refs-once](refs-once.md): a ref is used once, for ever, and there are no stamps.*

**The problem.** Refs were remembered for ever, at 15 GB a day on every relay. Worse, a relay has to hold them all before it votes, so its return grew with its absence: 19 s after an hour at
3,000 transfers a second. With an empty disk it missed its 30 s once the chain was an hour and a half old. [docs/refs.md](../docs/refs.md) describes what we built.

## Why the window must be short

A depository remembers refs for three months. But to vote, a relay must know for each new ref that it is not among those remembered, and no encoding of arbitrary refs is much under a byte or two each.
A day at full load is 260 million refs. So either the memory is minutes long, or a relay votes without having it.

| Option | To fetch with an empty disk, at 3,000 a second | Why not, or why |
|---|---|---|
| A trade date among the terms, and a window of days | 10 GB for each day | It bounds the disk, but not the return. |
| The same, with a filter at hand and the rest fetched on demand | 390 MB for each day | Still too much, and a vote would wait for a peer. |
| Refs unique only within their date, with a proof attached to an old one | today's refs, up to 10 GB | A command that is run again tomorrow has another date, and settles twice all the same. |
| Refs that count up | next to nothing | A member's own references would no longer do. |
| **A stamp among the terms, a window of minutes, and archives for the rest** | 80 MB | Chosen. |

These figures are arithmetic: we built only the last. Whatever the window, a forgotten ref with a new stamp is a new instruction, so something outside the ledger has to remember.
We gave that to the two places that can afford it. A desk's commands keep a book of stamps. An archive indexes every ref from its own blocks, in the background, so its return doesn't depend on that either.

## What a short window would have broken

| Case | What we did |
|---|---|
| A draft is cosigned for a day, or signed now and sent later | Its stamp is its expiry. The ledger keeps such a ref in its state until then, under a quota. |
| A stall outlasts the window, and all that waited is too old | The window must pass in heights as well as in time. |
| Yesterday's file is sent again from a machine without the book | The newest 1.5 million refs are kept however old they are, which is days on any network but a busy one. And a command asks its nodes about a ref that its book lacks. If the network is busy and none of those nodes is an archive, it sends nothing: see below. |
| The same, while the first is still pending | The second is refused as `ref already used`, which would invite a new ref. So the command compares the two, and if only the stamp differs it gets the first's receipt. |
| A desk is cut off for longer than the window | Its instructions are too old, and an archive says which of them never took effect. That is its word, with no proof. |
| A trade waits for weeks | The open trade holds its own ref. Only its first outcome and its ending are logged, since steps have no bound. |

*Too old* is an answer of the API, and not an outcome. As a leaf it would have to be remembered in its turn, or anyone could have every old instruction answered again and again.

## What we had wrong

- **We first let a retry change its stamp,** as it may its expiry. But a node can answer the second copy with the first's receipt, keep it, and submit it once the first is forgotten.
- **A refusal can outlive its reason.** Terms that were refused for reusing a ref would settle once the first use was forgotten. Looking for an old refusal would have doubled every transfer's lookups, so the refusal logs the first use again instead.
- **The refusal of a postdated instruction was forgotten before its stamp was too old,** so a retry was refused a second time. The whole simulator showed it in its first 60 seeds with `--forgetful`. After the repair 600 passed.
- **Each checkpoint ended a piece of the log.** On a quiet network 1.5 million refs would then be tens of thousands of tiny pieces to fetch. A piece now stays open, inside the checkpoint, until it is worth a request.

## A ref that the book lacks

At first a command took such a ref for new if no node knew it. So with a lost book, a busy network and no archive in reach, it settled twice, and said nothing.

| Option | Why not, or why |
|---|---|
| Refuse only if the book is missing | An old backup or a second machine's book looks whole, and lacks the ref all the same. |
| The ledger counts each member's refs, and the book must agree | It never would for a member that also uses a client, or that has noted a ref and not sent it. |
| A flag that says "this is new" | It ends up in the script that is run again. |
| **Each node says how far back it has searched, and a new stamp needs one that reaches the genesis, or a time that the desk names** | Chosen. A named time stays true when the command is run again. |

The price is that on a busy network a desk's commands need an archive or that word for each new ref. Clients that keep their own stamps need neither. The gateway follows all of its member's receipts, so it asks only about the time before its first start.

An archive that is cut off would call a ref new that was used since. So a node also says how far forward it has searched, and the new stamp is no later than that. It is then too old before the ledger forgets any such use.

## The return

`BenchmarkAbsence`, as in [catching-up](catching-up.md): seconds from opening the data to being level, one run each on a machine with a load of 30 to 70, which inflates the processor's times. The ledger starts with
three million positions and gains one with most transfers, and that is all that still grows here.

| Away for | MB fetched | Alone, with its disk | Before the window | Alone, with an empty disk | The slowest of sixteen, with and without a disk | The same, before they passed pieces on |
|---|---|---|---|---|---|---|
| 10 minutes | 121 to 137 | 7.3 | 6.1 | 6.3 | **12.7** and 14.5 | 36 and 36 |
| 1 hour | 167 | 8.2 | 19.4 | 7.3 | **17.5** and 16.4 | 47 and 46 |
| 2 hours | 208 | 9.2 | | 8.2 | not run | 57 and 55 |

**A bound was not enough for a crowd.** When sixteen of twenty relays return after a long absence, the four that stayed had to send each of them everything, at 16 MiB a second. We had only ever measured a crowd after two minutes.
So relays that jump now fetch pieces in a random order and serve those that they have staged, and two-thirds of the bytes come from the crowd itself.

An empty disk now keeps its 30 s on a chain of any age, as long as the positions are of this size. **A relay with its disk keeps its 10 s alone, but misses them by some seconds in such a crowd.** Each still takes in a whole window,
at the rate that peers serve. Letting those who are still jumping serve four times as fast gave 10.7 and 11.4 s after ten minutes. That is a miss too, so we kept the one rate.

## The cost

`BenchmarkBlocks`, three runs side by side: executing took 3.81, 4.02 and 4.17 µs a transfer before the window, and 3.96, 4.07 and 4.17 with it. Those runs are too short to forget anything, and their stamps are 0.
A real stamp adds six bytes to an instruction. An archive reads each block once more to index it, which we have not measured apart.

## What else grew

A heap profile, in a 14-minute soak with a window of two minutes, pointed to three things that keep the size of the largest backlog so far, about 4 MB each: the pool's index, the API's list of pending instructions, and the ledger's undo log.
Each now gives its room back.

Run again after that, the same soak broke no promise, but **was not flat within 5%**. Over its last seven minutes, in six stretches, the relay that was never restarted had means of 100 to 127 MB of memory and 136 to 159 MB of disk.
Between stalls its memory stayed at 92 to 111 MB, and each stall's backlog took it up to as much as 174. Stretches of 70 s are too short to average out those peaks, or the disk's fall at each checkpoint, so this run says little about a trend.

The soak of an hour, with the default window, is in [performance.md](performance/earlier.md#settlement). It levels off, and still misses the 5%.
