# Bug 505: a made-up ref can need an archive

**Found by.** An independent model-run test of the clients.

**How it showed.** A made-up ref was kept unsent until the ledger had forgotten later refs and the relays had pruned its height. It could then be neither sent nor voided.

**Cause.** Only the blocks since it was made up can show that it is unused.

**Fix.** In part: the Go client falls back on its cache of used refs. Without that or an archive, nothing in reach tells this ref from one that has settled, so it stays undecided. The ledger would have to keep made-up refs for ever.

The case that showed this bug passes on real processes. What is left takes a desk that lacks the cache too.

**Why the rest must stay.** Make up *n* refs at one height, and send any subset of them as instructions that move nothing. To answer rightly for each, a relay must tell all 2^*n* subsets apart, which takes *n* bits for ever. So no node with bounded storage can. A floor of heights, like that of rising refs, doesn't help, since the kept ref is below it. The answer is `undecided`, so nothing settles twice, and any archive ends the wait.

**Cost.** None.

**Test.** `TestAMadeUpRefNeedsNoArchiveHoweverLongItIsKept`, which is expected to fail.
