# Bug 633: one old ref failed the others of its batch

**Found by** an independent model-run reading of the clients, and then shown by a test.

**How it showed.** With no archive in reach, a new made-up ref was undecided if the Go client looked it up together with one whose blocks were pruned.

**Cause.** A batch read the history from its earliest start, and shared the error. So did a cosigner's.

**Fix.** `sparingNewer` halves the batch, so that only those fail which start too early.

**Cost.** About twice the logarithm of the batch's size in reads, in that case.

**Test.** `TestAMadeUpRefWhoseBlocksArePrunedFailsNoOther`.
