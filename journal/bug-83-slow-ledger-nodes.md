# Bug 83: a ledger node that is very slow, or in an endless loop, stops transfers

**Known issue.** While much stake is away, a few ledger nodes that are very slow can stop all transfers, although their validators vote. Act on `ShortOfCores` and `SlowDisk`, and give a relay a machine that keeps up. One in an endless loop is replaced only after 20 s.

**How it showed.** With 30% of stake away, ledger nodes of another 15% were held to 0.005 core, and transfers waited for as long as that lasted. A needed ledger node in an endless loop was never replaced.

**Cause.** A Check certificate needed ledger nodes with 37% of stake, and those that still worked held less. [Bug 1's fix](bug-1-receipts-for-lost-blocks.md) asks for more. The watchdog took any running thread for work.

**Fix.** The loop is mended: a ledger node that has had 20 s of processor time without answering or making a block final is replaced, and each successor is allowed twice as much. Transfers that need it wait for those 20 s.

The slow ledger node is open, and nothing has been built for it. Its successor would have the same machine, and would begin by opening the ledger. The threshold can't go under a third of stake. What is left to try is more ledger nodes: leaves that start one when too few keep up. A higher `relay_stake_percent` raises the threshold too, and so gives nothing.

**Cost.** A sound ledger node that needs over 20 s of a core for one step is replaced, until its allowance has doubled enough.

**Test.** `TestALedgerNodeInAnEndlessLoopIsReplaced`, `TestOnlyAProcessThatComputesAndFinishesNothingIsLooping`, and for what is open `TestTransfersAreOnTimeThoughANeededLedgerNodeIsVerySlow`
