# Bug 239: the fault trials didn't see the bans that ledger nodes made

**Found by.** A developer, in a run of `make faults`.

**How it showed.** `forge` failed with "no liar was banned", though ledger nodes had banned the forgers 42 times. It fails so at `cf174e89` too. For the same reason no trial would have noticed a ledger node that banned an honest peer.

**Cause.** A ledger node's lines have `process=ledger` after the message, and the pattern didn't allow for that.

**Fix.** The pattern takes both forms. `forge` asks for a ledger node's ban, since only those see batches, and the other trials still ask for a validator's. The logs of that run's 41 trials, read again, show no ledger node that banned an honest peer.

**Cost.** None.

**Test.** `TestTheBansOfLedgerNodesAreReadAsWellAsTheValidators`
