# Bug 1796: one member's backlog from a stall makes huge blocks

**Open.** It is mended in part. Found by an independent model-run test of blocks and backlogs. Release 0.3 has it too.

**How it shows.** Seven relays had 0.07 core for each ledger node. Three were paused for 15 s, while one member sent 600,000 payments. The first two blocks after the stall had 194,000 to 315,000 rows, and took 7 to 16 s each. A block should take half of what a relay can check and execute in 5 s.

In two runs, another member's single payments, sent after the stall, waited up to 21 and 27 s. A third sent 5,000 every 2 s, and waited up to 22 and 41 s. The host was full, and nodes and desks shared one core.

| What the tester tried | Worst wait, s |
|---|---|
| Four relays and three flooding members | 15, 19 |
| No flood | 2.9 |
| The flood with no stall. The first blocks had at most 85,000 rows | 9.0 |
| Release 0.3 | 38, and 28 for single payments |
| A build without `maxMeasured`, in one run. Blocks had 67,000 to 126,000 rows | 21, and 12.8 for single payments |

**Cause.** We logged each relay's measurements in that case. There were three causes.

- Relays took their speed for 10 to 15 times what it was. Blocks under 512 KiB are not timed, so execution still went by a guess of 100 MB/s, which also outweighed the first measurement. And a process with a quota does short jobs at full speed: 426 KiB took 4 ms, and 14 MB took 9 s.
- No job was believed to take over 2 s, since the process may have been paused. So a block of 9 s hardly shrank the window.
- The stall stretched that window fourfold, and one member could fill half of it, and the express lanes too. It had 36 MB waiting, or 22 s of work.

**Partial fix.** A job is believed up to four times what was expected of it, and a guess weighs 1 MiB at most. A member may have no more in the bulk lanes than one block takes, and half as much in the express lanes. While a block is overdue, that is at most twice what the relay has lately timed, or 4 MiB.

Each row is one run of the same case, on three shared cores.

| | The first two blocks took, s | Worst wait since the return, s | Singles sent after it, s | The bench's late rows |
|---|---|---|---|---|
| Before | 9.1, 8.6 | 33.7 | 22.4 | 25,005 |
| The speedometer, and a small first block in place of the bound on a member | 4.7, 2.7 | 24.4 | 12.8 | 11,754 |
| The speedometer, and the bound in the bulk lanes | 5.5, 2.3 | 12.7 | 10.1 | 0 |
| The bound in both kinds of lane, as kept | 5.3, 2.2 | 11.8 | 9.7 | 0 |
| The same again, not logged | | 14.7 | 12.6 | 0 |

**What failed.** A small first block left the flood in the lanes, ahead of the others' bulk. It also does nothing if the stall holds up a closing block, and only a ticket may be so small without being refused.

**Cost.** In a stall, more of one member's backlog waits at its desk, and is sent once blocks come. We did not measure that at full size.

**What is left.** The case still has waits of 12 to 15 s. The first block takes twice what its relay foresees, since checks and receipts then compete with it. And several members together can still fill a block that goes by a guess.

**Tests.** `TestBlocksThatTakeLongToExecuteShrinkTheWindow` and `TestOneMembersFloodInAStallFillsNoMoreThanRelaysCanForesee`. `TestTheFirstBlockAfterAStallIsNoLargerThanRelaysCanForesee` is expected to fail.
