# Bug 1246: a small gathering waited until an overload was over

**Found by** an independent model-run test: 20 s at 20,000 rows a second on four validators with blocks of 1 MiB. It was never released.

**How it showed.** 53 of a member's rows from the overload's first seconds waited 49 to 51 s, while tens of thousands of its later ones were answered.

**Cause.** Behind an envelope without room, a gathering waits until it is full. One that was begun with `Via` gets nothing more then, and one of instructions that are signed alone may get little. So it waited for as long as its sender had a backlog.

**Fix.** When a gathering leaves full, its sender's others leave too.

| One run each, on a crowded machine | p99, s | Worst, s |
|---|---|---|
| `2adf9fcb` | 32.4 | 34.3 |
| With the bug | 35.8 | 51.4 |
| Mended, with the machine less busy | 26.5 | 28.3 |

**Test.** `TestASmallGatheringLeavesOnceALaterOneOfItsSenderHas`.
