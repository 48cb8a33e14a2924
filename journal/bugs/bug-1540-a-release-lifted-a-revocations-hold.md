# Bug 1540: an earlier release lifted the hold of a later revocation

**Found by** an independent model-run test of the core.

**How it showed.** A colleague's `RELEASE` of a user's trade awaited its turn in a night, or awaited approval. The firm revoked that user, which put the trade on hold. The release then lifted that hold, and the revoked key's trade settled.

**Cause.** A revocation acts in its own block, and a waiting release acts later. Only a `HOLD` cancelled the releases before it.

**Fix.** From protocol version 5, a release whose trade was revoked while it awaited its turn is `cancelled`. Our first fix asked only at the release's turn, and a model-run review found a case: if the revoked key had only asked to cancel, the trade had forgotten that by then. So the revocation cancels such releases as it reaches the trade. A revocation also cancels all its member's releases that await approval. To pick out those of the revoked key's trades would take a look at every one, for each revocation, and a member could make that slow.

**Cost.** After a revocation, a release of another key's trade that was awaiting approval must be sent again. **Versions up to 4 keep the bug.**

**Test.** `TestScripts`, with the script `releases`.
