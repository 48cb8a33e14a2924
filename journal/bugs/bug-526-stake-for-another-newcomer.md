# Bug 526: a retraction gave a stake to another validator

**Found by** an independent model-run test of the core.

**How it showed.** Two amendments each added a validator, and a third set the first one's stake. After the first was retracted, the second newcomer got that stake.

**Cause.** Amendments name validators by index, and a newcomer's index depends on those that wait before it.

**Fix.** From version 3, an amendment with newcomers that is retracted, loses its approvals or has become impossible takes with it the later ones whose indexes would shift. Later newcomers go too, or a draft that was signed and not yet handed in would still hit one. Forbidding a stake for a waiting newcomer would not stop such a draft either.

**Cost.** Those later amendments must be signed again.

**Test.** `TestAStakeNeverGoesToAnotherValidatorThanWasMeant`.
