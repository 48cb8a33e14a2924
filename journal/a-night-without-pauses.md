# A night without pauses

This follows [turns.md](turns.md) and [funded-trades.md](funded-trades.md).

## The problem

On slow machines, a night of 500,000 trades kept immediate transfers waiting for over a minute. On fast ones it took 17 to 32 s, though its work is 6 s of a core, and 2,500 transfers were late all the same.

## Who waits

| Option | |
|---|---|
| A waiting transfer reserves nothing, so later ones go by the due trades alone (argued) | The simplest rule, but a backlog would change endings again, and the random days could no longer check it |
| **Compare a shortage with how much the backlog may bring, and not with whether it may bring any** | Kept. On four real validators, 2 transfers of a night awaited their turn, where thousands had |
| Keep each position's debts by their size, so that a hopeless one never counts (argued) | Every trade would pay for it. Two hopeless trades can form a circle, so it would still fail on busy positions. Only queued ones are left out |
| Carry a waiting transfer out at its place on the agenda, by a second walk along that (argued) | Exact, but the agenda's sums would be made three times in each block: about 90 ms in a night |
| **Carry it out once all its positions hold enough for every debit** | Kept. When it moves then matters to nothing, so it needs no place on the agenda |

A funded trade used to wait if its member had anything waiting. It now counts what waits by position.

## When a block opens

| Option | |
|---|---|
| A field of the header says when the clock has work (argued) | It would change every receipt's format |
| Each relay opens early on its ledger node's word (argued) | We had nearly begun this, when another model pointed out that readers take a block to be the newest until an interval after its time. Reads could have been stale |
| **The proposer dates its block back, as if it were full** | Kept. It changes no rule. But no block is dated before the night's first, so one interval passes after that |

A hurried height opens while its relays still execute the tip, so nearly all went to emergency mode. The first timeout now runs from the end of that execution. On 64 validators, 3 heights then went there in place of 14.

## How large a block is

A closing block's cost shows two pairs later, so a backlog begins at the least pace, and at most doubles for each quick pair. The least stays a quarter: the work that no instruction pays for must fit in it, or a hostile member's backlog would never end.

| Tried | What happened |
|---|---|
| Trust a backlog's first gap | It is from a block with the night's time to one that is dated back, and read 32 ms on a starved node. It is now ignored |
| The old counts | A leaf's work outside the ledger was most of a starved node's, and only trades in spare room paid for it. Every leaf now does, and the surcharge is gone |
| Pairs of 2 to 2.6 s | On 2,000 validators pairs took 3 s, and transfers up to 8.4 s. The clock did no more in a second than in pairs of 1.5 s, since the slowest needed node was always busy. So we aim at 1.6 to 2.1 s |
| Up to two budgets | On 64 validators, pairs went from 0.5 to 0.6, 1.3 and 3.2 s, and transfers waited 7.6 s. The most is one again |
| Overlap a long cycle with its parent's seal if the last took under 1.5 s | At first this never happened, since a final block forgot that its cycle was long. Only a log of each job showed that. At full size it would have delayed the receipts of the median node, and not helped the slowest. So it is for cycles of under 0.7 s, and for networks that have borne three quarters of a budget |

A day's books could be taken in the night's first blocks, whose time is the clock's. They now wait for the backlog.

## Adding up the night beforehand

The first transfer of a night had the ledger add up all due trades by position, which took 1.2 s on a busy machine. To keep sums for every later due time would cost memory for all dated trades. So only the next large due time has its own, which the closing blocks before it fill, and a question adds them to the rest.

## Results

Single runs on 32 cores of an AMD EPYC without AVX-512, with one outage at the due time. The starved networks have four validators, whose ledger nodes get 0.6 of a core, and a second outage. No outcome was wrong. Trades, netting and catching up became quicker between the rows too, so they don't show what this gains by itself.

| | Late rows | Immediate rows: p99, worst | Last ending |
|---|---|---|---|
| 64 validators, with the rule and the hurried blocks alone | 0 | 4.6 s, 6.4 s | 23.8 s |
| There, with all but the last limit | 0 | 5.6 s, 7.6 s | 14.4 s |
| There, with that limit too, on a machine that waited 570 s for its host and not 44 | 28,153 | 15 s, 21 s | 24.3 s |
| Starved, with the rule and the hurried blocks alone | 264,173 | 26 s, 64 s | 78 s |
| There, with all but the last limit | 1 | 6.1 s, 16 s | 28.3 s |
| The same for `repo-night` | 1 | 5.4 s, 19 s | 27.6 s |
| `repo-night` on four validators with eight cores | 0 | 4.5 s, 7.8 s | 9.2 s |
| There, one member's gridlock of 400,000 in its spare room | 0 | 3.3 s, 4.4 s | 18.5 s |

In the third row the chain never paused for over 3.1 s, but from 98 to 111 s the desks had next to no receipts. We have not traced that, so the last limit is not shown to help. The desks' process may have stood still, but a like gap in the runs that we threw away also ended at 111 s, soon after the relays had returned.
We didn't trace the single late rows. In an earlier run, each late one was short of an asset that due trades might have brought.
Before this work, the starved night had 529,038 late rows and took 93 s, but that was on a busy Xeon. We threw one set of runs away, whose machine had waited for its host nearly as long as it had run.

## What is left

- No block is dated before the night's first, so a quick network is idle for about a second after that.
- A hopeless trade that is due, and not yet queued, still keeps the transfers from its position waiting.
- A slow node stores each final block on the thread that executes, which took it up to a third of a pair at full size.
