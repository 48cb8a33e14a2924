# Bug 1516: one slow block makes twins replace each other again and again

**Found by** a model-run review of the code.

**How it shows.** A block that took 9 s without standbys caused 17 to 49 takeovers with them, and took 37 s to over a minute. It had 4,000 `ASSIGN`s, which have become cheap since, so real processes now need another slow block to show it.

**Cause.** A ledger node answers a ping only once its earlier jobs have ended, and `Twins.review` calls 3 s of that silence. The standby executes only final blocks, so it answers, takes over, and begins the same block.

**Fix.** By [the third design](../twins.md#third-design-shared-work), the active one keeps a pulse that no block delays, and the standby executes the same block at the same time. Twins of release 0.3 have neither, so their wait doubles at each takeover at one height, and the block ends.

**Cost.** A standby checks signatures too, and so needs as many cores as its twin.

**Tests.** `TestStandbysMakeNoRowLate`, `TestWhenALedgerNodeThatKeepsItsPulseIsReplaced`, and for the old build `TestTwinsGetThroughABlockThatIsSlowOnBoth`
