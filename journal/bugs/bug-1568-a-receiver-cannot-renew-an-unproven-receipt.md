# Bug 1568: after an untraced restart, receipts that were fetched afresh were unproven too

**Open.** The feed's receipts verify now. An authorisation doesn't.

**How it showed.** An independent model-run test of the fix of [bug 1491](bug-1491-an-undone-receipt-below-the-list.md) started a receiver's gateway after such a restart. It saved the old table's proof of a kept transfer, which `verify` called unproven.

**The cause.** An entry of the feed keeps its own block's proof, and only the sender's `status` turned that into one by history.

**The fix.** A page proves its entries anyway. So an outcome whose block is below an untraced list gets a receipt by history. That is longer.

**What remains.** A node gives an authorisation with the receipt of its own block, so it stays unproven however often it is fetched. The client would have to put a receipt by history into it, in Go and TypeScript, which was not tried. By the tester's report, `submit --receipts` also leaves the unproven lines of a file that exists.

`TestTheFeedsReceiptsVerifyAfterAnUntracedRestart`. `TestAnAuthorisationThatIsFetchedAfterAnUntracedRestartVerifies` is expected to fail.
