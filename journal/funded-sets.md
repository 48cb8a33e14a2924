# Funded chains and circles

This follows [funded-trades.md](funded-trades.md). Delays are in block time, and exact. Other times are single runs on a busy VM.

## The problem

One member's spare room made a stranger's circle 308 s late ([287](bugs/bug-287-netting-waits-for-a-hostile-night.md)). We had suspected netting. But of the 198 s that a gridlock takes, its windows and their retries have 64. The rest is admitting, draining and answering a million trades, and a million funded payments take 34 s. So no faster netting gives 4 s.

## Options

| Option | |
|---|---|
| Less room, or room only for what two members have signed (argued) | 4 s buy about 45,000 hard trades, and 10 s about 116,000. The honest night's busiest member sends 76,000, and its top ten sign 204,000 with nobody else |
| Room in proportion to what others have borrowed (argued) | It refuses the first desk to send its night |
| Take out hopeless trades first (argued) | Each still needs its outcome |
| A clock for each connected part (argued) | One payment joins a stranger to the hostile part |
| Sets by strongly connected part, for all members (argued) | It would cover an honest night's circles too, but needs a graph of millions that can be paused and saved |
| **Settle the largest funded set of the small members at its due time** | Kept. No credit can spoil it, it takes linear time, and it can be settled in parts |

A trade whose ending the backlog could change must wait for it, or the budget would show. So that part of the bug stays.

## What it took

- A repo's opening could lower a surplus, and then the order of the parts mattered. Its interest is now owed from the start.
- Trades that have overtaken must still count for their member, and their credits for the set. So the clock keeps their counts, and looks again after their movements.
- The parts differ with the budget, and so can the mark `netted`. The ending, the amounts and the time can't.
- Our first version left a circle 94 s late under ten members. Judging their night made the first circle miss one block, and its debts then kept every later one on those accounts from overtaking. Small members now overtake that judging too.

## Hostile members

Cells have the seconds by which a stranger's funded payment, funded circle and contested circle were late. The last passes through an account that owes more than it gets.

| Load | One | Ten | One at midnight | Ten at midnight |
|---|---|---|---|---|
| A gridlock | | 0, 0, 8 | 0, 0, 198 | |
| A gridlock of repos | | 0, 0, 10 | 0, 0, 304 | 0, 0, 596 |
| Funded payments | | | | 0, 0, 96 |
| A stream of gridlocks | 0, 0, 0 | 0, 0, 10 | | |
| [Unpaid coupons](bugs/bug-295-unpaid-coupons-in-last-calls.md) and last calls | 0, 0, 0 | 0, 0, 2 | | |
| Coupons that lapse | 0, 0, 0 | 0, 0, 8 | | |

By the counts, no number of members delays the first two, if the stranger has at most 91 trades due in a block. If the clock is already behind as a day starts, a circle's senders must have only about a dozen open for that.
Two members can take all the spare room, so the third waits about 600 s, and a second for each member.

## Two million trades on real processes

Four validators and 180 desks shared four cores, with 5,000 immediate rows a second. Every ending was right, and the last came after 187 s. But 67,534 rows were late, and an immediate one waited up to 19 s. No dated row passed its 210 s.

The cores were never idle. The desks took 1.6 of them, and sent rows up to 9.6 s late. Each ledger node had half a core, with 1.5 threads waiting. Pairs of blocks took 1 to 5 s, and a block's median receipt was read up to 9 s after it was stored. So this run can't show whether larger machines keep the promise.

The bench sets `max_open` unless told not to, and such a network has no spare room, whose trades count for more. Over 131,072 trades at the start of a day now count the same in any room. We have not measured what that gains.
