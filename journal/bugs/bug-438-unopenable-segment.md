# Bug 438: an archive that could not open a segment stayed `healthy`, and then could not start

**How it showed.** An independent model-run test of storage found it. Each open of one old segment failed with EIO.

**The cause.** Only a failed read counted as damage.

**The fix.** A failed open does too, for the same errors. Others, such as too many open files, still don't.

**The cost.** None.

`TestASegmentThatCannotBeOpenedIsAGap`.
