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

## How large a block is

A closing block's cost shows two pairs later, so a backlog begins at the least pace, and at most doubles for each quick pair. The least stays a quarter: the work that no instruction pays for must fit in it, or a hostile member's backlog would never end.
A node overlaps a closing block with its parent's seal only if its last took under a second. On a slow machine that would keep receipts waiting, and its threads have other uses for the time.

## Adding up the night beforehand

The first transfer of a night had the ledger add up all due trades by position, which took 1.2 s on a busy machine. To keep sums for every later due time would cost memory for all dated trades. So only the next large due time has its own, which the closing blocks before it fill, and a question adds them to the rest.
