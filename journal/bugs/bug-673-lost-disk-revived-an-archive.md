# Bug 673: a lost disk revived a founder's archive that had ended

**How it showed.** An independent model-run test of the operator's tools found it. A leaf that had been a founding archive answered 503 after a lost disk, until it was restarted.

**The cause.** Before its handovers came, it took itself for an archive by the founders' table. Nothing took that back.

**The fix.** It works that out again at each change of role. A real archive has a mark on its disk.

**What remains.** If its ledger node starts before the handovers come, that marks its disk and begins to fetch. It is then a former archive again, which the status's steps end. No program removes a mark, since it guards what may be the only copy. `TestAFormerArchiveStaysEndedThoughItsLedgerNodeStartsBeforeTheHandovers` is expected to fail.

We tried leaving an empty directory unmarked. A true founding archive starts with one too, so if it lost its stake before its first restart, it was no archive after that, and would prune: `TestAFormerKeeperStaysAnArchive` failed. Fetching too much is the safer mistake.

**The cost.** None.

`TestALostDiskDoesNotReviveAFoundersArchiveThatHasEnded`.
