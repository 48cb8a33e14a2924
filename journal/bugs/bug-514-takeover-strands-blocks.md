# Bug 514: a takeover stranded the newest blocks, or never came

**Found by** independent model-run tests of storage, and of the design.

**How it showed.** After a takeover the chain stalled, since only the twin had the batches of the newest blocks. And if the first ledger node hung as it opened, the standby never started.

**Cause.** A standby has only final blocks, and nothing replaced a ledger node in a stall. It also got its table only once its twin was listening.

**Fix.** Stuck ledger nodes [take turns](bug-513-standbys-never-link.md), so the one with the batches goes on. A standby opens at once. It takes over if its twin is still silent 3 s after that.

**Tests.** `TestLedgerNodesThatAreStuckTakeEverLongerTurns`, `TestAStandbyTakesOverFromALedgerNodeThatNeverOpens`
