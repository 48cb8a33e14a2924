# Bug 285: a returning archive drops blocks without reading their volumes again

**Mended:** it now reads them all first.

**How it was.** An archive reads a volume again before its blocks leave the disk, so that it never drops the last sound copy. But one that returned to find whole volumes that it lacked took those on the bucket's word, and dropped its older blocks with them.
If an older volume had been harmed meanwhile, that archive's sound copy was gone.

**Found by.** Reading, in [the review of buckets](../promises.md).

**Test.** `TestAnArchiveThatReturnsReadsAVolumeAgainBeforeItsBlocksLeave`.
