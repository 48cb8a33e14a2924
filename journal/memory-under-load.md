# Memory under load

**The problem** is [bug 1446](bugs/bug-1446-a-burst-runs-ledger-nodes-out-of-memory.md): a burst takes over a gigabyte beyond the ledger.

**What bounds it.** The spare memory is the budget less the live heap at the last collection. So it needs no estimate of the ledger's size, and falls as open trades, watches and recent outcomes grow. A twelfth of it may wait in the lanes, or in blocks that are not final. Twelve is an estimate: a full window of 144 MiB would take 1.8 GB, and the most that we saw was 1.6 GB with its garbage.

**Only the door goes by it.** To bound what a proposer selects was rejected. Relays refuse a candidate that leaves out much of what they hold, and two relays' spare memory can differ by far more than their speeds. The express lanes go by it too: without that, a test's relays with no spare memory held 6 MB of load.

**The margin** is for three full blocks, since larger relays may fill those whatever a small one takes.

Four relays and the desks shared four cores. The ledger had 16 positions. A script played the container, and no real control group was used.

| Payments | Limits, MiB | Peaks, MiB | Killed |
|---|---|---|---|
| 7 × 300,000, by 0.3 | 512 each | 543 | 25 times |
| 7 × 300,000, twice | 512 each | 441, 410 | never |
| 8 × 500,000 | none | 1,516 to 1,615 | never |
| 8 × 400,000 | none, none, 2,048, 1,024, and 1,024 for an observer | 1,363, 1,261, 1,121, 836, 711 | never |
| 4 × 300,000 through an observer | 400 for the observer | 283 | never |

Those cores could not fill block after block of 48 MiB, so the margin has not been tried at its end. Catching up still reads 48 MiB ahead, whatever the limit, and a slow reader of a `Settle` stream can keep up to 64 blocks' outcomes in memory. The first is within the margin. The second only lowers what the relay takes.
