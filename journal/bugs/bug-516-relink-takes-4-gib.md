# Bug 516: a remote ledger node took 4 GiB when its validator linked again

**Found by** an independent model-run review of the tests and the design.

**How it showed.** In three runs of seven, a later link took the peak memory from 55 to 4,148 MiB, and the node froze for seconds.

**Cause.** Each link reserved addresses for huge pages by allocating them. That touches no memory on a fresh heap, but Go clears a range of which any part has been used.

**Fix.** It is done once, as the process starts. That was not enough: see [bug 631](bug-631-a-starting-ledger-node-cleared-4-gib.md).

**Test.** `TestALedgerNodeReservesNoHeap`
