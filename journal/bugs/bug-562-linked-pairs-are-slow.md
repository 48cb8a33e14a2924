# Bug 562: linked pairs are slow

An independent model-run test of the gateway's fixes found it. 8,000 pairs with `AFTE` took 2.6 times as long as before the fix of bug 454.

**Cause.** Each turn parsed every waiting instruction again, and searched all unanswered ones for each.

**Fix.** A turn retries only so many, and indexes the unanswered ones once.

**Cost.** An `AFTE` still waits a block for the instruction that it follows.

**Test.** `TestNoKindOfBacklogMakesATurnLong` counts the messages that a turn reads.
