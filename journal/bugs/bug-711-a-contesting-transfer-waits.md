# Bug 711: a transfer that contests a backlog waits for it

**Found by** us, as a cost of the fix of [bug 415](bug-415-backlog-changed-endings.md).

**How it shows.** While the settlement clock is behind, a transfer that would spend the cover of due trades, or needs their proceeds, awaits its turn. That can take over 10 s.

**Cause.** Its ending depends on the backlog's result.

**Tried.** Protocol version 2 lets it go ahead, which is bug 415. A block's work is bounded, so the ledger can't both answer at once and give the idle ledger's answer. Only a shorter backlog helps.

**Test.** `TestATransferThatContestsABacklogEndsInItsOwnBlock` and `TestATransferWhoseEndingIsCertainDoesNotWait` are expected to fail.
