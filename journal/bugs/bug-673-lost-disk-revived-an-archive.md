# Bug 673: a lost disk revived a founder's archive that had ended

**How it showed.** An independent model-run test of the operator's tools found it. A leaf that had been a founding archive answered 503 after a lost disk, until it was restarted.

**The cause.** Before its handovers came, it took itself for an archive by the founders' table. Nothing took that back, and its ledger node marked the empty disk as an archive's.

**The fix.** The validator works that out again at each change of role. Under the founders' table, an empty directory is marked only with its first block, and the handovers come before that. A relay whose ledger node was started as an archive by mistake starts it again as none. No program removes a mark, since it guards what may be the only copy.

We had tried leaving an empty directory unmarked until the next start. A true founding archive starts with one too, so if it lost its stake before its first restart, it would prune.

**The cost.** A founder that gets no block while its stake makes it an archive doesn't become one.

`TestALostDiskDoesNotReviveAFoundersArchiveThatHasEnded`, `TestAFormerArchiveStaysEndedThoughItsLedgerNodeStartsBeforeTheHandovers`, `TestARelayIsMistakenForAnArchiveOnlyIfItsDirectoryWasNeverMarked`, `TestAFormerKeeperStaysAnArchive`.
