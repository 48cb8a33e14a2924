# Bug 38: two sides with the same terms stayed unmatched

**Found by.** The review of the ledger's rules.

**How it showed.** After a stall, a `DELIVER` and its `RECEIVE` both stayed `unmatched`. The seller had 16 like instructions that had just expired.

**Cause.** The search for a match gave up after 16 instructions that were only waiting for their endings, and nothing looked again.

**Fix.** The search has no bound. It takes the keys that it passes out of the queue, so each is paid for once. No outcome depends on that, and undoing the block puts them back.

**Cost.** One search that passes a whole quota of 131,072 such instructions takes 70 ms, once. Entering them took 450 ms.

**Test.** `TestInstructionsThatWaitForTheirEndingsHideNoMatch`
