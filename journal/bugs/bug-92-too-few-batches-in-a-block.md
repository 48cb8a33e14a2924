# Bug 92: the genesis allowed a `max_block_batches` that breaks the 10 s

**Found by.** The review of the limits that our documents admitted, and the outside check of the promises.

**How it showed.** With room for 32 batches in a block, a backlog made rows wait 11 s on idle cores, and 57 s under `logjam`.

**Cause.** The parameter could be as low as 1, though every busy relay needs a place in every block.

**Fix.** It must be 256 at least, with which no row was late in the simulator. That is checked wherever a genesis file is written or read, and by the `--parameter` of every command, including `upgrade`.
The first fix missed an upgrade that is made with other tools. Now the ledger refuses it too. Only a network that has fewer places already may ask for fewer, and only the simulator can found one, which it does to fill blocks cheaply.

**Cost.** A genesis file or an upgrade with a lower value is refused.

**Test.** `TestAGenesisMustLeaveRoomInABlockForEveryRelaysBatch`, `TestNoFlagSetsTooFewBatchesInABlock`, `TestABadAmendmentGetsItsErrorAndChangesNothing`
