# Bug 508: funded transfers with staggered deadlines all expired

**Found by.** An independent model-run test of the core's ordering.

**How it showed.** Of 450 transfers whose expiries were 0.1 s apart, all 350 that had over 10 s left ended `expired`. So did most of a file that was sent in an outage of 13 s.

**Cause.** For [bug 37](bug-37-settled-after-its-expiry.md), a relay held an envelope back while any deadline in it lay between the chain's time and the clock. The chain is always a little behind, so one always did, until the last.

**Fix.** The clock is read as the envelope arrives. It waits only for the deadlines that had passed by then, since the other instructions were sent in time. It is read again if it is set back before such a deadline.

**Cost.** None. An envelope can't be cut, so its other instructions still wait once, until the chain's time reaches a deadline that was missed.

**Test.** `TestAnEnvelopeIsNotHeldBackForDeadlinesThatPassAfterItCame`.
