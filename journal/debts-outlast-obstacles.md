# How a debt waits for an obstacle to pass

A closing leg or a claim ended if it met a suspension, a frozen bond, a full quota or a full position (bugs 406 to 408). It must wait, but no credit tells it when to try again.

| Option | |
|---|---|
| Settle regardless (argued) | A position can't overflow, and a frozen bond must not move |
| Rests that grow fourfold (argued) | After a day's suspension, a debt could wait days more |
| Try again every 2 s, and less often if over 8,000 wait | Built first. Beside 100,000 others a trade slept for 25 s, past its cut-off, and rivals woke apart: [bug 639](bugs/bug-639-after-an-obstacle.md). Rounding the alarms mended neither fully |
| Wake all obstructed trades when any obstacle goes (argued) | A member at its quota could have a suspended stranger's million trades tried in every block |
| **File each under its obstacle, and make those fresh when it goes** | Kept |

We had first rejected the last as four mechanisms, in which a missed wake-up strands a debt. It took one index and three places that lift. An invariant checks after each block that no trade waits for a suspension or a freeze that has gone.

Between an obstacle's end and the waking of its last trade, the clock settles nothing but groups that debit no position. So rivals are all in their queues before one is tried, and the next cycle nets them as it does any fresh trades.

A member can empty and start positions at will, so such a waking counts as a miss, and rests bound the work. A trade at a full quota is not woken just because it would now empty the position that it debits.

The step is `failing`, which programs know already. A new outcome would have said why, but would have changed every client.
