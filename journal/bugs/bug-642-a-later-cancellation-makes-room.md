# Bug 642: in a backlog, a later cancellation makes room for an earlier trade

**Found by** an independent model-run test of the fix of bug 638, on real processes. The fix of bug 415 caused it.

**How it shows.** A member at its quota sends a dated payment, a cancellation of a trade that is not due, and another payment. On an idle ledger the first is refused, and the second settles. In a backlog it is the other way round.

**Cause.** `contestsShare` leaves the first payment's room to the settlement clock, but the cancellation doesn't await its turn behind it.

**No fix has been tried.** We kept that of bug 415, since without it a backlog changes more endings, also of members that are at no limit.

**Test.** `TestInABacklogALaterCancellationMakesNoRoomForAnEarlierTrade` is expected to fail.
