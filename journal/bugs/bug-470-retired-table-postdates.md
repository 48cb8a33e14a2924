# Bug 470: a retired table could vouch for later dates

**Found by** an independent model-run test of the verifiers.

**How it showed.** The keys of a table that retired at height 10 made a receipt by history for height 1,000,000, a receipt with a later `as_of`, and a later day's statement.

**Cause.** Only the proving block's own height and time were checked against the table's term, and not those inside it.

**Fix.** No mark, clock, outcome or books may be later than the block that proves them, in Go and in TypeScript.

**Cost.** Nothing.

**Test.** `TestBooksAreNoLaterThanTheBlockThatProvesThem`, and the steps of `postdatedReceipts`, which both languages run.
