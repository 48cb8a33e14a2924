# Bug 6: a batch that was vouched for was gone after a restart

**Found by.** The review of storage, and the review of the mempool.

**How it showed.** A faulty proposer named a batch that had been final a minute before, and the power failed everywhere between that block's seal and its closing block's. Every ledger node then stayed one block behind for good,
with the batch on every disk.

**Cause.** A Check vote rested on `PutBatch`, which wrote nothing for a batch that the store had seen, and renewed its lease only in memory. A restart replayed the old lease and dropped the batch.
A flood of 65,536 batches evicted it whatever its lease. And a copy that was damaged, or had come without signatures, counted as held.

**Fix.** The promise is now in the log. `Store.Vouch` reads each batch back, writes it afresh if it differs, and appends a record of the batches' places and the candidate's height. Neither expiry nor eviction touches those batches
until that height is final. No lease is renewed in memory any more.

**Cost.** About 45 bytes of log for each batch of each candidate that is checked, and one read of the batch, from the cache as a rule. The log has a new kind of record, and the list of held batches a new field, so an older `ledger/` is refused.

**Test.** `TestABatchThatWasVouchedForIsThereAfterARestart`, `TestABatchThatWasCheckedIsFoundAfterARestart`
