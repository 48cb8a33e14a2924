# Bug 1406: waiting transfers hold each other up until the night ends

**How it showed.** In [the black start](bug-1405-a-black-start-is-slow.md), 208 of a million ordinary rows awaited their turn, and 46 of those waited for the whole night: up to 88.5 s. Each needed what a night's trade or another waiting row brings, and the audit found no ending wrong. But for most, the last due trade on their bonds' positions had ended 14 to 37 s earlier.

| Rows | Why they still waited |
|---|---|
| 7 | A due trade was left on those positions until the night's last 12 s. That is [bug 666](bug-666-a-night-takes-over-ten-seconds.md) |
| 22 | Another waiting transfer touched one of them. Two sold the same proceeds, or one sold on what the other brings |
| 15 | They were matched, and the member of the first side had another instruction waiting. The records don't show which room that side had, so this only fits |
| 2 | We don't know |

The roomy deployment's three late rows, of 10.7 to 23.8 s, look alike, and two of them ended with the night. By the workload, two are matched and sell from a position that a night's trade credits. The third sells on what a matched row brings from such a position. We lack that run's raw records, so they may be bug 666's.

**Cause.** In `early_turns.go`, `isClear` wanted each position, the receiver's too, to hold enough for *all* waiting transfers. It didn't see that the oldest of them goes first whatever the others do. And `mayFreeRoom` held a matched transfer back if the first side was in its member's share, and that member had anything else waiting, however much room was free. A member with over 32,768 trades in spare room has its immediate sides in that share.

**Fix.** In protocol version 5 the transfers behind the one in hand don't count against its positions, and `mayFreeRoom` asks whether the share could fill. To count less was not enough: what an early transfer moved went to the end of the agenda, so one behind it would not have found its proceeds at its turn. It now stays off the agenda, as if the clock had moved it. A first version also told the clock of that credit at once. In a stall that made up a cycle too early, and a random day had a trade lapse 750 ms sooner. Version 4 keeps the bug.

A block looks at 8,192 waiting transfers, and any others still count as if they came first.

**Tests.** `TestWaitingTransfersEndOnceNoDueTradeIsLeftOnTheirPositions`. `TestATransferThatGoesOnBeforeItsTurnChangesNoEnding` now also draws rivals and chains, and held for 12,000 further seeds.
