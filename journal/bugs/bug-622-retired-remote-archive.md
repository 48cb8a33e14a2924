# Bug 622: a retired archive on another machine handed on nothing

**Found by** an independent model-run test of storage and catching up, by reading.

**How it showed.** In a test, the only archive retired and was restarted. Its successor stayed `repairing` for good.

**Cause.** A validator that is no relay starts its ledger node only if that is an archive. But the mark of an archive by stake, and a bucket's settings, are on the ledger node's machine.

**Fix.** A validator that has been a relay always calls a ledger node that is on another machine.

**Cost.** A former relay that pruned goes on calling that machine too, until `ledger.link` is removed.

**Test.** `TestARetiredArchiveOnAnotherMachineHandsOnItsHistory`
