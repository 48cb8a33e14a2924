# Bug 1486: a restore lost receipts that the bucket was reported to have

**Found by** an independent model-run test of recovery.

**How it showed.** An archive was away for 25 s, skipped to a checkpoint, and uploaded the newest blocks. `tidewater_bucket_newest_height` said 87, and a restore stopped at 37.

**Cause.** The metric was the highest block that the uploader had come to, though it had passed over a gap. And no checkpoint was due that would have bridged it.

**Fix.** The metric is worked out afresh at each step from the volumes and runs: it is the height up to which every block is there, with its signatures. A checkpoint is due at once if only it takes a restore past a gap, and it waits for every block up to its witness.

We weighed reporting the height that a restore reaches by way of such a checkpoint. That would hide the loss of the skipped blocks, whose receipts and signatures nobody could prove again.

**Cost.** One more checkpoint for each skip. The metric now lags while a new bucket is being filled.

**Tests.** `TestARestoreReachesTheReportedHeightWithItsSignatures`, whose six seeds all failed before, and `TestNewBlocksCanBeRestoredThoughSkippedOnesAreStillLacking`.
