# Bug 108: in a stall for a lost block, no node gave the blocks and receipts that it had

**Found by.** A developer, during the work on bugs 1 and 105.

**How it showed.** Ledger nodes with half of the stake lost their disks while the others were cut off, and [one block was lost](../limit-copies-of-a-block.md). The other ledger nodes had all the earlier blocks, but for as long as the stall lasted none would list one, or give a receipt from one.

**Cause.** They knew of a final block that they lacked, and so were catching up. Such a node refused every call that reads the ledger, as if catching up always ended soon.

**Fix.** A node that has not halted gives what no later block can change. `ListBlocks` answers from any height that the node has, and `Submit` answers if every instruction has ended in its ledger, with no final height.
The rest is still refused: the newest block, a height that it lacks, and the step of an open trade. So is every call with a token, `GetStatus` included, because the missing block may have replaced a stolen key. `Settle` is refused too, so that clients turn to a relay that can settle.

The first fix also gave the outcome `expired`, although a copy with a later expiry may have settled in a block that the node lacks.

**Cost.** A node that is catching up checks the signatures of a `Submit` before it refuses it, in the same few turns as any other node.

**Test.** `TestANodeThatIsBehindGivesTheBlocksAndReceiptsThatItHolds`
