# Bug 215: a read error that passed cut sound blocks off a bundle

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** In its test. One repair amid such errors turned four sound blocks into gaps. One failed read of the index's last byte did that to all 20 that the bundle had. They may have been the only copies.

**Cause.** The system can't append to a sector that it can't read, so the store cut that sector off. For an index that is nearly always the whole file, which then looked whole with its one new entry.

**Fix.** Nothing is cut. If a bundle's end can't be read, new blocks go into a *sequel*: another bundle for the same heights, whose name ends in a number. A read takes the newest copy in any of them.

**Cost.** `repaired/` may have two more files for each block that is repaired amid read errors, and a read opens them all. They are pruned with their bundle. A bad sector stays in its file.

**Rerun.** On real processes, about 55 rounds of read errors, torn appends and kills in a repair lost no block. Before the fix, 5 rounds of 17 did.

**Test.** `TestNoRepairAmidReadErrorsThatPassCostsABlock`, `TestABundlesSequelsHaveTheNewestCopiesAndArePrunedWithIt`
