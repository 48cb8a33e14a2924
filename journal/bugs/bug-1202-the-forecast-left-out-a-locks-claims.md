# Bug 1202: the forecast left out a lock's claims

**Found by** a model-run trial as a custodian. The random test drew no locks.

**Cause.** The forecast took a locked trade to settle at once, and as pending. So the coupon on the locked bonds was the seller's, and the claim was in no figure. But the buyer gets that coupon, whether the lock stays or delivers. The seller's closing balance was too high, which could hide a shortfall.

**Fix.** Bonds count as reaching the vault when due, and staying there with their claims.

**Test.** `TestWithoutNewInstructionsOrFailsTheForecastIsEachClosingBalance` now draws locks.
