# Bug 1981: a gateway sends a chain of `AFTE` instructions one a block

**Open.** Found by an independent model-run test of the clients. Release 0.3 has it too.

**How it shows.** Twelve instructions, each `AFTE` the one before, are put in the inbox. With blocks of 2 s the last is accepted after 24 s. A chain of 3,000 advanced at the same rate, while the gateway said `healthy`. Other messages are not delayed.

**Cause.** `takeInstruction` leaves a linked instruction until its predecessor has an outcome, by `intake.isUndecided`.

**A likely fix.** Send the chain in one envelope, which keeps its order. No fix was tried: the gateway uses the predecessor's outcome to drop a link that has been met, so the change is not a small one.

**Test.** `TestAChainOfAFTEInstructionsDoesNotTakeABlockEach` is expected to fail.
