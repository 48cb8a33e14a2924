# Bug 517: a version started though remote ledger nodes could not run it

**Found by** an independent model-run test of running and upgrading nodes.

**How it showed.** All validators had the new build, and two remote ledger nodes didn't. The version came into force, both exited, and no transfer confirmed.

**Cause.** A validator said Ready by its own build alone.

**Fix.** A remote ledger node reports its newest version, and the validator says Ready only if the active one and any standby support the proposed one. One that reports none is taken to support version 2. The validator only withholds a vote, which the model allows at any time.

**Cost.** The link has a new report, so a validator must be upgraded before its ledger nodes' machines.

**Test.** `TestAVersionIsSupportedOnlyIfBothLedgerNodesSaySo`
