# Bug 611: a test took a short-lived child for the ledger node

**Found by** a run of the tests on busy cores.

**How it showed.** `TestOneCommandRunsBothProcessesAndRestartsALedgerNodeThatDies` failed once, with "no such process".

**Cause.** By reading: it took any child of the validator, and Go makes one that ends at once, to see whether the kernel has process descriptors.

**Fix.** It waits for a child that runs `ledger-node`.

**Cost.** None.

**Test.** That one. The failure has not been made to repeat.
