# Bug 285: a returning archive drops blocks without reading their volumes again

**Known issue.** An archive reads a volume again before its blocks leave the disk, so that it never drops the last sound copy. But one that returns to find whole volumes that it lacks takes those on the bucket's word, and drops its older blocks with them.
If an older volume was harmed meanwhile, that archive's sound copy is gone. Nothing false is ever served, and any other archive with a copy can mend the volume.

**Found by.** Reading, in [the review of buckets](../promises.md).

**Test.** None yet.
