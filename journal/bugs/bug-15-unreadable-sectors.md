# Bug 15: a sector that could not be read was never repaired, or stopped every start

**Found by.** The review of storage.

**How it showed.** An archive gave no receipts for a block, listed no gap, and stayed healthy. With the sector in the newest checkpoint, the last segment or the end of the ref log, the ledger node never started.

**Cause.** Disks report damage as EIO far more often than as a flipped bit, and only a wrong checksum or a short file counted as damage.

**Fix.** `record.ReadFull` takes EIO and EBADMSG for damage, and every read of a record, a page or a whole file goes through it. The ref log is cut at the first entry that can't be read, and its copy has zeros for those. Such a checkpoint is passed over and not removed.
The first fix missed errors that pass, as when a network volume is away. A start then went on from the newest segment that it could read, which put sound blocks out of reach for good. It now stops if it would have to pass over a segment, other than the last, of which neither end can be read. At first a bad sector at the head was enough for that, which again stopped every start. And a running node remembered that it had found no blocks in such segments, so a check of a height now looks for it afresh.

**Cost.** An error that would have passed now costs what damage does: blocks are fetched again, and a signing record counts as corrupt. An error in opening a file or listing a directory still stops the node. So do two last segments that can't be read at all, until they are moved aside.

**Test.** `TestAnUnreadableBlockIsFetchedAgain`, `TestAnUnreadableSectorCostsOnlyHeight`, `TestReadErrorsThatPassCostNoOldBlock`, `TestBadSectorsAtTheHeadsOfTheLastSegmentsStopNoStart`
