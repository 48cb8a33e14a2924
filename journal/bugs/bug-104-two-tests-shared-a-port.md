# Bug 104: two tests shared a fixed port, so `make test` failed now and then

**Found by.** The test suite.

**How it showed.** `TestANewcomerTakesOverTheWholeChain` timed out in a run of the whole suite. Its newcomer's ledger node said that port 7403 was in use.

**Cause.** The tests' newcomer borrowed an observer's ports. An observer has none for other ledger nodes, so that one was the default. Two tests that run side by side each start a newcomer.

**Fix.** The newcomer reserves ports of its own.

**Test.** That test and `TestAnOldReceiptCanBeHadAfterTheOnlyArchiveHasRetired`, while something else listens on 7403. They failed so, and now pass.
