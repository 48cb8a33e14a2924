# Bug 582: a repeated request took any receipt for its target's

**Found by** an independent model-run test of the fix of bug 500, which caused it.

**How it showed.** After a cosigner had voided its own ref, `cancel` said "cancelled already", and the trade settled. A `release` of a hold's own ref succeeded too.

**Cause.** `concludeRepeat` looked at the target's outcome, and not at its kind.

**Fix.** Only a trade's or a payout's ending counts.

**Test.** `TestOnlyATradesEndingAnswersARepeatedRequest`
