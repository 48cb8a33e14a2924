# Bug 147: an instruction that had expired was rejected, once its key had been replaced

**Found by.** A tester of the core, on real processes.

**How it showed.** A payment ended as `expired`, and its member replaced its key. Every node answered a retry with "the key has been replaced", and not with the receipt.

**Cause.** Admission looked for an earlier outcome only if the ref had been used, and an expiry leaves it unused.

**Fix.** It looks for that outcome too, and lets the retry through if its keys may read it. A node that has pruned the block still rejects the retry, since any other answer would confirm a guess at the terms.

Run again on five real validators, the archives gave the `expired` receipt each time.

**Cost.** A right guess reads an old block, and a wrong one doesn't. So the holder of a replaced key could tell by the time taken that it has guessed the ref, the terms and the very millisecond of expiry of an instruction that expired. It gets no receipt for it.

**Test.** `TestAnExpiredTransferIsNotRejectedOnceItsKeyHasBeenReplaced`
