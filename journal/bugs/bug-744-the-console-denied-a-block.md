# Bug 744: the console denied a block that it had, and called a stopped clock up to date

**Found by** a model-run trial of the console in Chromium.

**How it showed.** After a restart, the hash of an older receipt's block gave "no such final block". Throughout a stall, the console and `tidewater status` called the settlement clock "up to date".

**Cause.** The index of hashes was only in memory, and a miss counted as a "no". The clock was compared only with the last block, however old that was.

**Fix.** The index knows which heights it covers. A search that misses reads older blocks from the disk, for a second at a time and up to a day's heights. It says "no such block" only once it has seen them all, and otherwise that it can't tell. We kept no index on disk, since that would cost a write for every block, for a rare search.

The clock is "stopped" if the node calls itself stalled, or has had no [fresh block](../fresh-reads.md) for 10 s.

**Cost.** The first search after a restart can take some seconds. A stall still takes a node a few seconds to notice.

**Test.** `TestAnOlderBlockIsFoundByItsHashOrTheNodeSaysThatItCannotTell`, `TestReadsOfAnOldLedgerFailUnlessTheyMayBeStale`
