# Bug 433: a store that ignores `Range` served no history

**How it showed.** An independent model-run test of what the product assumes of outside systems found it. Blocks left the disk, and could not be read back.

**The cause.** The start of the whole object was taken for the range.

**The fix.** An answer with the whole object is read from the offset. One with another range is an error, and not damage.

**The cost.** Such a store is slow.

`TestARangeIsRightFromAnyStoreAndSharesNoConnection`.
