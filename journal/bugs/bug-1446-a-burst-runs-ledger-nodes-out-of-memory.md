# Bug 1446: a burst made ledger nodes run out of memory

**Found by** an independent model-run test of nodes on small machines.

**How it showed.** Four relays had 512 MB each, and a ledger of 16 positions. Seven members sent 300,000 payments each. Ledger nodes were killed 25 times, and in some runs at every start.

**Cause.** The window went only by the speed of the cores. The limit on memory bounded only the garbage, and only once the ledger was open.

**Fix.** A relay or an observer takes from desks only what its spare memory holds. The Go runtime has the limit from the start. A node that lacks the margin for full blocks logs how much to add. [Memory under load](../memory-under-load.md) has the numbers.

**Cost.** None with 1.8 GB to spare. With less, a burst takes longer.

**Tests.** `TestRelaysTakeNoMoreThanTheirMemoryHolds`, `TestAnObserverForwardsNoMoreThanItsMemoryHolds` and `TestANodeSaysAtItsStartThatItsMemoryIsTooSmallForFullBlocks`.
