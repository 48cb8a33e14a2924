# Sending in a stall

**The problem** is [bug 1770](bugs/bug-1770-one-retry-has-its-envelope-sent-again-and-again.md): after a black start, clients sent each instruction five to seven times.

**How we knew.** The study blamed `askAgain` for never backing off. We counted each copy in the simulator by its reason, and printed what relays objected to. It was always a reused ref, in one row of an envelope of thousands. To back off would only have slowed that down, since the relay had taken the envelope all along.

## What changed

| | Why |
|---|---|
| A few rows that a relay objects to wait until the rest has been answered (`client/rest.go`) | The copy is good for the rest |
| They are then signed again, in a small envelope | To send the large one once more still cost 0.4 copies of each row |
| A stall does not count towards [a probe](simpler-client.md#one-rule) | The first block had every desk's oldest envelope sent again, with up to 4,096 rows |
| In a stall a relay gets one large envelope at a time, with the question whether it has room | It starts slowly, and refused most of what came at once |
| The wait before asking a full relay again grows from when it last had room, and not from the start of the stall | Desks left a relay that had just returned alone for 2.5 s |
| A relay that asks twice for something of which it has taken nothing is left for up to 5 s, or until a block | This is the back-off that the study asked for. It matters only for single rows |

## Measured

These are single runs of the simulator, which repeats itself exactly. *Together* has 24 relays, 30 members and 5,000 rows a second, and all return after 30 s. *In groups* has 48 relays, 120 members and 10,000 a second. There 6 relays return after 40 s, 18 more 2 s later, and the quorum 6 s after those.

| Rows sent for each row sealed, since the start of the run | Together, once the backlog has gone | In groups, as the quorum returns |
|---|---|---|
| Before | 2.07 | 3.25, and rising by 0.4 a second |
| The first, third, fourth and sixth changes | 1.85 | |
| And the second | 1.37 | 1.20 |
| And the fifth | | 1.24 |

The fifth change had 303,000 rows taken by 47.1 s in place of 275,000, for a few more refusals. The first two did not shorten the worst wait, which was 40.6 s either way, since those relays had cores to spare at their doors. We did not measure the third, fourth and sixth apart.

## Not built: taking rows while the ledger loads

The door needs the ledger's keys and refs, and a relay opens its ports once it has them. On full machines, checking rows meanwhile would only make loading slower by as much. What matters is that the relays which are first take the whole backlog before the quorum is back. *In groups* they had 475,000 of 489,000 rows by then. A relay that has just started measures itself as slow, so [its window stretches in a stall](slow-votes.md) too.

## Rations

[Rations](rations.md) accrue by heights, at 8,333 waiting instructions a pair, so a clock that [yields](transfers-first.md) does not tighten them. In two simulated black starts, with 200,000 and 600,000 trades due, no row awaited its turn and nobody was rationed.
They would hold a backlog back if more than about a twentieth of it awaited its turn: a member is then held for all its rows, since relays can't tell beforehand which will wait. We have no workload that shows it.

## What is left

The TypeScript client has one call open at each of up to 16 nodes, and makes each again every 3 s, stall or no stall. So it sends an envelope about five times a second in a long stall. That is computed, and not mended: it sees no blocks, so it can't tell a stall from censors.
