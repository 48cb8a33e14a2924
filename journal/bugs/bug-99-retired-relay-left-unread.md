# Bug 99: a relay that had just retired was left unread

**Found by.** The simulator, during the work on bug 1.

**How it showed.** With a first try at [bug 1](bug-1-receipts-for-lost-blocks.md)'s threshold, `tidelab sim --changes --seed 6200471` stopped with "v1 leaves honest v4 unread for 268 ms". The threshold only sent the seed that way.

**Cause.** After a pause, v4 sent v1 about 120 messages, well within a relay's quota of 768. But v1 had just learnt of the handover that retired v4, and so charged them to a stranger's quota of 96.

**Fix.** A lesser quota fills a peer's bucket more slowly, but makes it no smaller.
The first fix kept the old quota for ten timeouts, and then began the lesser one afresh. That forgave all that had been used, so a guest that came and went was read faster than either quota allows.

**Cost.** A retired relay, or a leaf that is no longer served, may still save up for its old burst, at a stranger's rate.

**Test.** `TestAPeerThatMayNotKnowOfItsLesserQuotaMayStillSendAsMuchAtOnce`, `TestAPeerGainsNothingByChangingQuotas`
