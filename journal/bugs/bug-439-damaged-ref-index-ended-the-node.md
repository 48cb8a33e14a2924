# Bug 439: a flipped bit in the index of refs ended the ledger node

**How it showed.** An independent model-run test of storage found it. One `GetStatus` ended it. After its restart a copy of the index stayed on disk.

**The cause.** Damage to the index failed the whole store.

**The fix.** The index is opened again while the node runs, and what it lost is made from the blocks. Meanwhile the archive is `repairing`, and shows no ref to be unused. The copy goes once the index is whole.

**The cost.** None. Damage is still found only by a read.

`TestADamagedIndexIsMadeAgainWhileTheArchiveRuns`.
