# Bug 217: the Go client kept a block that a retired table had made up

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test. It takes the keys of a quorum of a retired table, and a client that has yet to hear of the handover. Once it had heard, and until a later block was final, `Final` still gave that block. The client also went by its time, and so would have sent what had expired.

**Cause.** On a handover the client dropped the forged height, but not the block: see [bug 181](bug-181-a-forged-height-outlived-its-table.md).

**Fix.** It drops the block too, and `Final` waits for the next.

**Cost.** After such a forgery, `Final` waits for a block above the handover. The TypeScript client keeps no such block.

**Test.** `TestABlockThatARetiredTableMadeUpIsForgottenWithItsHeight`
