# Bug 552: an archive dropped a day's books though the bucket's copy was damaged

**How it showed.** An independent model-run test of the operator's tools found it. The last sound copy was deleted.

**The cause.** The copy was read back only when it was written, which may be days before.

**The fix.** It is read again just before, as volumes are.

**The cost.** One more read of each day's books.

`TestBooksLeaveTheDiskOnlyOnceTheBucketsCopyHasBeenReadAgain`.
