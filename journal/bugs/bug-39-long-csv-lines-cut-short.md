# Bug 39: a holding of `25,000,000` was read as 25

**Found by.** The review of the desks' and operators' commands.

**How it showed.** `genesis --holdings` founded a network with that position, and `set-stake --stakes` read `0,2,500` as a stake of 2.

**Cause.** The reader of CSV files ignored the fields beyond the header's.

**Fix.** Such a line is refused, and so is a header that names a column twice. The founders' and operators' files may have no unknown column either, since `unsolicted` was ignored, and every account then refused deliveries.
A workload's files still may, as [their format](../../docs/specification/workloads.md#in) promises.

**Test.** `TestAFileThatCannotBeReadExactlyIsRefused`
