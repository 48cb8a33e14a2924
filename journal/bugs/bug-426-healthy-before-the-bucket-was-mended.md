# Bug 426: an archive was `healthy` before its bucket was mended, and a restart deleted the only copy

**How it showed.** An independent model-run test of the operator's tools found it. Eight lost volumes were being made again from a backup. The node said `healthy` with none of them back, the backup was removed, and the next start deleted the fetched blocks. A new archive, or one with another bucket, was `healthy` without its history in the same way (bug 432).

**The cause.** The node's condition ignored the bucket. The store removed repaired blocks below its log at every start.

**The fix.** An archive is `repairing` while any object is known to be damaged, until it has seen every volume listed since it started, and until it has read those that it took over. With a backup in place it reads them all. Repaired blocks go only once that is done.

**The cost.** A new archive reads its whole bucket once, and serves meanwhile. One whose store is down is `repairing`, if blocks have left its disk.

`TestAnArchiveDoubtsItsBucketAndKeepsFetchedBlocksUntilALostVolumeIsBack`, `TestANewArchiveDoubtsItsBucketUntilItHasReadItAll`.
