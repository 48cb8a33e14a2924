# Bug 1568: after an untraced restart, receipts that were fetched afresh were unproven too

**How it showed.** An independent model-run test of the fix of [bug 1491](bug-1491-an-undone-receipt-below-the-list.md) started a receiver's gateway after such a restart. It saved the old table's proof of a kept transfer, which `verify` called unproven.

**The cause.** An entry of the feed keeps its own block's proof, and only the sender's `status` turned that into one by history.

**The fix.** A page proves its entries anyway. So an outcome whose block is below an untraced list gets a receipt by history. That is longer.

Since [bug 1477](bug-1477-an-authorisation-never-verifies-after-a-change.md), a node proves an authorisation's receipt by history too.

**A lead.** By the tester's report, `submit --receipts` also leaves the unproven lines of a file that exists.

`TestTheFeedsReceiptsVerifyAfterAnUntracedRestart`, `TestAnAuthorisationThatIsFetchedAfterAnUntracedRestartVerifies`.
