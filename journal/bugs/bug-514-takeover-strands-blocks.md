# Bug 514: a takeover stranded the newest blocks, or never came

**Found by** independent model-run tests of storage, and of the design.

**How it showed.** After a takeover the chain stalled, since only the twin had the batches of the newest blocks. And if the first ledger node hung as it opened, the standby never started.

**Cause.** A standby has only final blocks, and nothing replaced a ledger node in a stall. It also got its table only once its twin was listening.

**Fix.** A standby opens at once. It takes over if its twin is still silent 3 s after that. And the active ledger node fetches from its twin while they are linked: final blocks as from any peer, and a ratified block's batches from the third try on.

**It came back.** The first fix had stuck ledger nodes [take turns](bug-513-standbys-never-link.md), so that the one with the batches went on. [The second design](../twins.md#second-design-only-silence) deleted the turns, and their test with them. The last check's case then stalled a network of one validator at its first takeover, with every process running. We left the turns deleted, since they guess who is stuck. With the fetch, that case settles after each of ten takeovers.

**Tests.** `TestAStandbyThatHasTakenOverGetsTheNewestBlocksFromItsTwin`, `TestAStandbyThatHasTakenOverGetsARatifiedBlocksBatchesFromItsTwin`, `TestAStandbyTakesOverFromALedgerNodeThatNeverOpens`
