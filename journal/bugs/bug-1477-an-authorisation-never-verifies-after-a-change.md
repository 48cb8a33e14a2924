# Bug 1477: no earlier authorisation verifies after a change of stakes or keys

**Open.** No fix has been tried yet.

**Found by** an independent model-run test of upgrades.

**How it showed.** After one `rotate-keys`, `verify` has status 4 for the authorisation of every earlier instruction. To ask again gives the same proof.

**Cause.** A node always joins the block's own finality to an authorisation, and the client doesn't prove it anew, as it does a receipt.

**A likely fix.** Prove its receipt by the caller's history if its table has retired, as `inheritedAuthorisation` does.

**Test.** `TestAnAuthorisationIsProvenByTheTableInForce` is expected to fail.
