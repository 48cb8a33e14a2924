# Bug 29: a trade that had settled was called rejected

**Found by.** The review of the clients and the API.

**How it showed.** A signer of a trade, even the counterparty, replaced its key, and the relays pruned the trade's block. A retry was then answered `rejected: signatures: the key has been replaced`, also to a desk that had the trade's step, and the trade went on to settle.

**Cause.** Without the block a node can't tell who signed the original, and it then let the rejection stand unless *all* the retry's keys were current. The client believed that of an instruction whose step it had verified.

**Fix.** One party's current key is enough to be told of the outcome. With none, the node says `pruned` or `open` for any terms under a used ref, so a stolen key still can't test guesses. A node also rejects no retry because of its own clock, or because it failed to read its index. And the client never calls an instruction rejected once it has verified a step.

**Cost.** A replaced key can learn that a ref has been used, and whether it is open, once the block is pruned. A retry that has only replaced keys, and whose step is pruned, gets its ending when the client next sends it, which may take 30 s.

**Test.** `TestWhatHasHadAStepIsNeverCalledRejected`, `TestANodesClockRejectsNothingThatHasSettled`, `TestATradeWhoseBlockIsPrunedConfirmsNoGuessToAReplacedKey`.
