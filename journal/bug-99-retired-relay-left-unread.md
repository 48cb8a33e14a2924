# Bug 99: a relay that had just retired was left unread

**How it showed.** With a first try at [bug 1](bug-1-receipts-for-lost-blocks.md)'s threshold, `tidelab sim --changes --seed 6200471` stopped with "v1 leaves honest v4 unread for 268 ms". The threshold only sent the seed that way.

**Cause.** After a pause, v4 sent v1 about 120 messages, well within a relay's quota of 768. But v1 had just learnt of the handover that retired v4, and so charged them to a stranger's quota of 96.

**Fix.** A peer keeps its quota for ten timeouts from its first message without the right to it, and then starts the lesser one afresh. With that, the same build passes the seed.

**Cost.** A retired relay, or a leaf that is no longer served, may send at its old rate for 6 s more.

**Test.** `TestAPeerThatMayNotKnowOfItsLesserQuotaHasATimeOfGrace`
