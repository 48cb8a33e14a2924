# Bug 1551: `bucket check` passed a bucket that could not be restored

**Found by** an independent model-run test of the operators' tools.

**How it showed.** With all of `pieces/` or `handovers/` lost, the check had status 0, and a restore failed.

**Cause.** The check verified with the home's own handovers, and read only the pieces that list the days, if there was a volume at all.

**Fix.** It follows the bucket's handovers from the genesis, and reads all that a restore needs of the newest checkpoint that is not given up. A bucket that has blocks and no checkpoint fails.

**Cost.** The check downloads one checkpoint.

**Tests.** `TestACheckNamesWhateverARestoreWouldLack`.
