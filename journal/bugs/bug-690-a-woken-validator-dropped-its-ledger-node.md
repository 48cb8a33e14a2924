# Bug 690: a validator that woke from a pause dropped its sound ledger node

**Found by** the outside checker's `twin-roulette`, twice in 201 faults. Its check `no-crash` failed.

**How it showed.** After a pause of 8 s, a validator ended the link to its first machine, and reported that as a failure. The standby took over, and no row was late.

**Cause.** The validator held its own absence against its ledger node, in three ways. It learnt of many final blocks at once, so the ledger node seemed to have fallen behind. And the pause counted as time for which that had been silent, or stuck. The first also follows when only the validator has been cut off.

**Fix.** The time of a pause is left out of both counts. After a pause or a stall, a ledger node is left to catch up, as it is after a start.

**Cost.** One that stops following the chain just then, and still answers pings and has its links, is not replaced for its lag.

**Test.** `TestAValidatorThatWasFrozenBlamesItsLedgerNodeOnlyForWhatLasts`.
