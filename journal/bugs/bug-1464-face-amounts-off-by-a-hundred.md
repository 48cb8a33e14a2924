# Bug 1464: a bond with decimals was paid or moved wrongly by a hundred

**Found by** an independent model-run test of a custodian's week, and a model-run review of the known bugs.

**How it showed.** `coupon --help` called `--per` a face amount. For a bond in hundredths, `--per 1000` paid EUR 212,500, and not 2,125.

**Cause.** `--per` and `--quantity` are in the ledger's units, and their help said otherwise.

**Fix.** Every flag for a quantity says so. `coupon`, `repay`, `approve` and `cosign` read the register, and show the rate by face amount. To read `--per` as a face amount would have made each script that is right today pay a hundredth.

**Cost.** One read of the register. With no network it delays a draft by 5 s.

**Test.** `TestEveryFlagForAQuantitySaysThatItIsInTheBondsUnits` and `TestAPayoutsRateIsShownByFaceAmount`.
