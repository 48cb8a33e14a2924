# Bug 202: a read error that passed left a bundle's index short for good

**Found by.** A review of the store.

**How it showed.** A bundle had a torn block near its start, and half of its index could not be read for a while. Afterwards 23 of its 40 blocks were gaps, though both files had been sound there.

**Cause.** An index that couldn't be read to its end was made again from what could be read, and then looked whole.

**Fix.** The index is left alone while a read error may hide places. New places go into a spare index meanwhile, and the two are merged once they can be. Since [bug 216](bug-216-the-spare-index-lost-places.md), new blocks go into another bundle instead.

**Cost.** Each read of a bundle looks for one more file. While both of a bundle's files have faults and one is a read error, each read scans the bundle.

**Test.** `TestReadErrorsThatPassCostABundlesIndexNoEntry`
