# Bug 1814: bug 673 remained with a remote ledger node, and a later keeper went unmarked

**Found by** an independent model-run test of the fix of bug 673.

**How it showed.** A founder that had ended its archive lost its disks, and its remote ledger node was an archive again. When its stake later made it a true keeper, its directory was never marked, so it could have pruned after its stake fell.

**Causes.** The validator can't see a remote mark, so it never took such a ledger node for mistaken. A directory was marked only at a start and at the first block.

**Fix.** A remote ledger node that was started under the founders' table counts as marked once the validator has a block while it is still a keeper. If the table changes first, it is started again. It then decides by its own mark, so a wrong guess costs one restart and no block. A running archive is also marked at each change of table that makes it a keeper.

**Tests.** `TestARemoteLedgerNodeIsMistakenForAnArchiveOnlyIfItGotNoBlockAsAKeeper`, `TestAnArchiveThatBecomesAKeeperIsMarkedWithoutARestart`.
