# Bug 711: a night made immediate transfers late

**Found by** us, as a cost of the fix of [bug 415](bug-415-backlog-changed-endings.md).

**How it showed.** About 2,500 transfers of the scenario `night` awaited their turn for over 10 s, even on idle cores. On slow ones 23,000 awaited it.

**Cause.** A short transfer waited if the backlog might credit its position at all. So an overdraft of 10^15 waited for a credit of 10^6. It then counted as a debt of that position, and every covered transfer from there waited behind it. And whatever waited did so until the clock had done the whole backlog.

**Fix.** In protocol version 4, a transfer that would be short even with all that the backlog may bring is refused at once, and a queued trade of that kind keeps nothing from others. A waiting transfer goes on once its own positions are clear. [The journal](../a-night-without-pauses.md) has the options.

**What stays.** A transfer whose ending does depend on due trades waits for those, and its receipt says so. To answer it sooner is bug 415. The test that asked for that is gone.

**Tests.** `TestATransferWhoseEndingIsCertainDoesNotWait`, the script `bug-711`, and `TestATransferThatGoesOnBeforeItsTurnChangesNoEnding`.
