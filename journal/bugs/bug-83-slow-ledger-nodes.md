# Bug 83: a ledger node that is very slow, or in an endless loop, stops transfers

**Known issue.** While much stake is away, ledger nodes that are very slow stop all transfers if they hold more than the reserve of relays makes up for, although their validators vote. Act on `ShortOfCores` and `SlowDisk`, and give a relay a machine that keeps up. One in an endless loop is replaced only after 20 s.

**Found by.** The outside check of the promises, and the review of the limits that our documents admitted.

**How it showed.** With 30% of stake away, ledger nodes of another 15% were held to 0.005 core, and transfers waited for as long as that lasted. A needed ledger node in an endless loop was never replaced.

**Cause.** A Check certificate needed ledger nodes with 37% of stake, and those that still worked held less. [Bug 1's fix](bug-1-receipts-for-lost-blocks.md) asks for more. The watchdog took any running thread for work.

**Fix.** The loop is mended: a ledger node that has had 20 s of processor time without answering or making a block final is replaced, and each successor is allowed twice as much. Transfers that need it wait for those 20 s.

A slow ledger node is not replaced, since its successor would have the same machine, and would begin by opening the ledger. [A reserve of relays](bug-105-crashed-ledger-nodes-in-an-outage.md) now stands in for it. On 30 validators with 29.5% away and ledger nodes of 13% held to 0.005 core, the worst wait fell from 38 s to 3.0 s.

That mends the bug for small networks. At full size it stays open, as bug 105 does, whose entry says what is left to try. The test of what is open leaves ledger nodes with only 34% of stake. That is enough to have an honest signer, but [not for the copies that a receipt rests on](../limit-ledger-nodes-that-fail.md).

**Cost.** A sound ledger node that needs over 20 s of a core for one step is replaced, until its allowance has doubled enough.

The least ledger share [did not mend it either](bug-105-crashed-ledger-nodes-in-an-outage.md). For that test to pass, a receipt would have to rest on 34% of stake, of which all but 0.7% may be malicious.

**With a standby** it is mended by [the third design](../twins.md#third-design-shared-work): that takes over once it has finished work which the slow one has not. With two needed first machines 3,000 times slower, the longest wait was 6.8 s in the simulator. Without one it stays open.

**Test.** `TestRowsAreOnTimeThoughNeededFirstMachinesStillAnswerTheirValidators`, `TestALedgerNodeInAnEndlessLoopIsReplaced`, `TestOnlyAProcessThatComputesAndFinishesNothingIsLooping`, `TestTheReserveStandsInForLedgerNodesThatFailInAnOutage`, and for what is open `TestTransfersAreOnTimeThoughANeededLedgerNodeIsVerySlow`
