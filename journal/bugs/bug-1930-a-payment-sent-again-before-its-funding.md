# Bug 1930: a payment that is sent again before what funded it is refused for good

**Found by** an independent model-run test of the fix of [bug 1496](bug-1496-stopped-trades-settle-as-a-restart-begins.md), which caused it.

**How it showed.** A dated payment to a desk settled, and the desk paid that cash on. A restart undid both, and put off the first. The desk sent its file again at once, as the manual said, and the line was `short of cash`.

**Cause.** Open trades are put off for 30 minutes, and new instructions are not.

**What was done.** The manual's step now has the desk wait until what funded a line has settled again, and `restart lost` says so. `trades` no longer says that such a trade must wait for the next business day.

**Open.** Nothing stops a desk that doesn't wait. Its refusal is true, and it can pay under a new ref. Two cures were weighed, and neither was built. The ledger can't tell a line that is sent again from a new one, so it would have to make every short transfer wait. `submit` could refuse to send, but only with receipts, and a listing doesn't show whether a restart or a cut-off has put a trade off. The pause stays, since without it cancelled trades settle.

**Tests.** `TestAfterARestartWhatWasRefusedOrCancelledStaysSo` checks the advice. `TestAPaymentThatIsSentAgainAtOnceIsNotRefusedForWhatARestartHasPutOff` is marked as open.
