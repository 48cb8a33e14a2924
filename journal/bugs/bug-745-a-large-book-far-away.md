# Bug 745: a large book disabled `void`, `trades` and a new gateway

**Found by** a model-run stress test.

**How it showed.** With 400,000 open trades and a round trip of 160 ms, all three failed. Other members could cause that, by alleging sides. With a million and no delay, `void` took 10.6 GB.

**Cause.** `void` read the whole book to find one ref. All pages, of 2,048 trades, had to come within 30 s, one after another, and the client kept a whole copy for each node that it asked. A gateway then wrote its whole state as one line.

**Fix.** [A book is read page by page, and a ref is looked up](../large-books.md).

**Cost.** Near matches are sought among at most 32,768 unmatched sides. A book of over about 40,000 trades goes through a temporary file.

**Test.** `client/trade_listing_test.go`, `internal/desk/book`, `TestAListingByRefHasWhatTheWholeOneHasUnderThoseRefs`, the gateway's `resting_test.go`, and the TypeScript client's `listing.test.ts`.
