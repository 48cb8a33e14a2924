# Bug 432: an archive was `healthy` without its history

**How it showed.** An independent model-run test of the operator's tools found it. It was given another bucket, or none, or one that lacked a volume.

**The cause.** Its condition ignored the bucket, and a node was an archive only while `[bucket]` was set.

**The fix.** [Bug 426](bug-426-healthy-before-the-bucket-was-mended.md) has the first part. A directory that has a bucket's notes now stays an archive's. One that has lost both its notes and its newest volumes fetches those blocks again.

**The cost.** To stop being an archive, such a node must lose `ledger/bucket/` too.

`TestANodeStaysAnArchiveWhenItsBucketIsTakenAway`, `TestANewArchiveDoubtsItsBucketUntilItHasReadItAll`, `TestAnArchiveThatLosesItsNotesAndItsVolumesFetchesWhatItHadDropped`.
