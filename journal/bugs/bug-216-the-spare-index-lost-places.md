# Bug 216: a bundle's spare index lost places

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test. A bundle had a torn block, and two more were added while its index couldn't be read. A third came while the spare index couldn't be read either. Afterwards those two were gaps.

**Cause.** The fix for [bug 202](bug-202-a-bundles-index-rewritten-short.md) wrote the spare index afresh from what could be read, which was that bug again.

**Fix.** There is no spare index. While a read error may hide places, new blocks go into [a sequel](bug-215-a-sound-sector-cut-off.md).

**Cost.** None beyond that bug's. A read looks for a sequel where it looked for a spare index.

**Test.** `TestNoRepairAmidReadErrorsThatPassCostsABlock`
