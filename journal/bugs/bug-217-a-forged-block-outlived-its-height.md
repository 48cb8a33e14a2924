# Bug 217: the clients kept a block that a retired table had made up

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test. It takes the keys of a quorum of a retired table, and a client that has yet to hear of the handover. Once it had heard, and until a later block was final, `Final` still gave that block. The client also went by its time, and so would have sent what had expired. The TypeScript client went by that time for as long as it ran.

**Cause.** On a handover the client dropped the forged height, but not the block: see [bug 181](bug-181-a-forged-height-outlived-its-table.md).

**Fix.** The Go client drops the block too, and `Final` waits for the next. The TypeScript client forgets the chain's time at each handover.

**Cost.** After such a forgery, `Final` waits for a block above the handover. After any handover, the TypeScript client asks for one block before it sends what has expired.

**Test.** `TestABlockThatARetiredTableMadeUpIsForgottenWithItsHeight`, and in TypeScript "a client forgets the time that a table has shown it, once that table has retired"
