# Bug 517: a version started though remote ledger nodes could not run it

**Found by** an independent model-run test of running and upgrading nodes.

**How it showed.** All validators had the new build, and two remote ledger nodes didn't. The version came into force, both exited, and no transfer confirmed.

**Cause.** A validator said Ready by its own build alone.

**Fix.** The link's TLS handshake finds the newest version that both ends support, and the validator says Ready only if the active one and any standby support the proposed one. One that is down counts as it last was. A build that names none is taken to support version 2. The validator only withholds a vote, which the model allows at any time.

**What failed.** We first added a report to the link. An independent model-run test showed that a validator which went back to the older build then refused its ledger node. That build ignores the handshake's names.

**Test.** `TestAVersionIsSupportedOnlyIfBothLedgerNodesSaySo`, `TestAVersionWaitsForARemoteLedgerNode`
