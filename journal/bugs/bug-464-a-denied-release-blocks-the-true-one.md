# Bug 464: a denied release blocks the true one

An independent model-run test of the gateway found it. A release without an id was denied, since its trade awaited approval. The next got `REFE`.

**Cause.** Such releases share one mark, which was kept whatever the outcome.

**Fix.** That mark is forgotten if the ledger says 'not open'. It stays if a later hold has withdrawn the release, since a repeat would lift that hold.

**Cost.** None.

**Test.** `TestADeniedReleaseWithoutAnIDDoesNotBlockTheFirstTrueOne`.
