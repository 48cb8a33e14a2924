# Bug 428: the 46th rotation left a node that would not start

**How it showed.** An independent model-run test of what the product assumes of outside systems found it. The node said that `bucket.key` was not a bucket's key.

**The cause.** Key files were cut at 4,096 bytes, in silence.

**The fix.** A file of up to 1 MiB is read whole, and a larger one is refused. So is a rotation that would make one, after about 11,000.

**The cost.** None.

`TestAFileIsReadWholeOrRefused`.
