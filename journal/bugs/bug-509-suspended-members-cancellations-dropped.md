# Bug 509: a suspended member's cancellations were dropped in silence

**Found by.** An independent model-run test of the core's ordering.

**How it showed.** About 1,700 of 2,400 cancellations were undecided after a minute, and their trades stayed open.

**Cause.** The admission check took any dispatch that named the relay. The pool then dropped a large envelope whose dispatch was too old, or by a key out of standing.

**Fix.** The admission check rejects such an envelope, and says why. Both clients then seal its instructions again, eight at a time, for the express lanes. We kept suspended members out of the bulk lanes, since suspension is how operators stop a flood.

**Cost.** A suspended member's file takes one more round of the relays, and a signature for every eight lines.

**Test.** `TestASuspendedMembersLargeEnvelopeIsRejectedAndNotDropped`, `TestASuspendedMembersLargeFileIsAnswered`.
