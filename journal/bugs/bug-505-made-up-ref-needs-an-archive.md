# Bug 505: a made-up ref can need an archive

**Found by.** An independent model-run test of the clients.

**How it showed.** A made-up ref was kept unsent until the ledger had forgotten later refs and the relays had pruned its height. It could then be neither sent nor voided.

**Cause.** Only the blocks since it was made up can show that it is unused.

**Fix.** In part: the Go client falls back on its cache of used refs. Without that or an archive, nothing in reach tells this ref from one that has settled, so it stays undecided. The ledger would have to keep made-up refs for ever.

**Cost.** None.

**Test.** `TestAMadeUpRefNeedsNoArchiveHoweverLongItIsKept`, which is expected to fail.
