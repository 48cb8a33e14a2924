# Bug 642: in a backlog, a later cancellation makes room for an earlier trade

**Found by** an independent model-run test of the fix of bug 638, on real processes. The fix of bug 415 caused it.

**How it showed.** A member at its quota sends a dated payment, a cancellation of a trade that is not due, and another payment. On an idle ledger the first is refused, and the second settles. In a backlog it is the other way round.

**Cause.** `contestsShare` left the first payment's room to the settlement clock, which went by the present count.

**Fix.** What instructions do to the counts of open trades goes on the agenda, so one that has waited [finds them as they were](../turns.md#limits). That covers later matches and funded trades too, and makes no cancellation wait.

**Cost.** Up to three more events for each trade that enters or ends while instructions await their turn.

**Test.** The ledger's script `limits`, and `TestTheSameHoldsOnATightDay`.
