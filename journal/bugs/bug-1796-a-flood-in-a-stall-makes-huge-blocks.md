# Bug 1796: one member's backlog from a stall makes huge blocks

**Open.** Found by an independent model-run test of blocks and backlogs. Release 0.3 has it too.

**How it shows.** Seven relays had 0.07 core for each ledger node. Three were paused for 15 s, while one member sent 600,000 payments. The first two blocks after the stall had 194,000 to 315,000 rows, and took 7 to 16 s each. A block should take half of what a relay can check and execute in 5 s.

In two runs, another member's single payments, sent after the stall, waited up to 21 and 27 s. A third sent 5,000 every 2 s, and waited up to 22 and 41 s. The host was full, and nodes and desks shared one core.

| What the tester tried | Worst wait, s |
|---|---|
| Four relays and three flooding members | 15, 19 |
| No flood | 2.9 |
| The flood with no stall. The first blocks had at most 85,000 rows | 9.0 |
| Release 0.3 | 38, and 28 for single payments |
| A build without `maxMeasured`, in one run. Blocks had 67,000 to 126,000 rows | 21, and 12.8 for single payments |

**Cause, in part.** `speedometer.add` believes that no job took over `maxMeasured`, which is 2 s, since the process may have been paused. So a block that took 8 s counts as 2 s, and the window doesn't shrink, and may grow. To remove that bound helps, but is no cure.

Why the first block is so large is not known. A guess is that checking is timed while the relay has nothing else to do.

**Test.** `TestBlocksThatTakeLongToExecuteShrinkTheWindow` is expected to fail. It shows only the known cause, and passes without the bound.
