# Bug 569: a node that had just woken called a confirmed transfer unknown

**Found by** an independent model-run test of the fixes of bugs 436 and 437.

**How it showed.** For up to 0.6 s after a pause, a relay or an observer called a transfer unknown that had been confirmed meanwhile: in 13 of 15 returns, and in none with the fix.

**Cause.** What was queued during the pause counted as fresh word when it was read.

**Fix.** [A read is fresh, or it fails](../fresh-reads.md). Nodes no longer try to notice their pauses, so all that follows has been deleted.

**The first fixes.** After over 4 s without a notice, a ledger node or an observer says nothing of the present until it has a final block that is dated after the silence. If none comes, it speaks again after 8 s, as a node that is cut off does.

That left shorter pauses: after one of 3 s, a confirmed transfer was unknown for up to 0.12 s. Notices now come four times a second. After a silence of over 0.5 s, questions about the present wait for 1 s, while the node reads what it has missed. We chose a wait over `unavailable`, since busy machines have such silences all the time. At first rejections didn't wait, and an independent model-run test had a new key's transfer rejected in 7 of 8 returns.

No node can notice every pause, since a short one looks like a slow line. So `tidewater status` no longer depends on that. It calls a ref unknown only as of a verified block whose successor was not yet due when it asked, by the desk's clock. That covers a node that is cut off too: `TestStatusTakesNoUnknownFromANodeThatIsBehindWithoutKnowingIt`. It waits for a block that is under way, and fails after 10 s in a stall, or while the chain's time lags by more.

**Cost.** Such questions get `unavailable` for about a block longer after a long pause, and wait for up to 1 s after a short one. Receipts don't wait.

**What that left.** A node that needs over 1 s to hear of a block is behind without knowing it, like one that is cut off. So is one after a pause of under 0.5 s, or under 4 s beside a validator of an older build, whose notices come too seldom. The API and the clients' `Status` still give such a node's word, and the API its height. We left the command's wait out of them, since sending uses the same call with a patience of 2 s, and the gateway uses it for its messages. Both would then wait for every slow height.

**Test.** `TestEveryReadIsFreshOrFails`, `TestStatusTakesNoUnknownFromANodeThatIsBehindWithoutKnowingIt`
