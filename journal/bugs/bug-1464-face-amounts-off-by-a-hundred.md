# Bug 1464: a bond with decimals was paid or moved wrongly by a hundred

**Found by** an independent model-run test of a custodian's week, and a model-run review of the known bugs.

**How it showed.** `coupon --help` called `--per` a face amount. For a bond in hundredths, `--per 1000` paid EUR 212,500, and not 2,125. And a bond that opened a network in hundredths had no unit in the register, so a gateway without `--face-decimals` moved a hundredth of each `FaceAmt`.

**Cause.** `--per` and `--quantity` are in the ledger's units, and their help said otherwise. The opening state had no place for a unit, and `genesis --help` called a bond's quantity "minor units".

**Fix.** Every flag for a quantity says so. `coupon`, `repay`, `approve` and `cosign` read the register, and show the rate by face amount. To read `--per` as a face amount would have made each script that is right today pay a hundredth.

`genesis --bonds` puts units in the opening state, so the register has them before the first block. A bond that it doesn't list is in whole face amount, as the help now says.

**Open.** A gateway still takes a bond with no declared unit to be in whole face amounts. To reject a `FaceAmt` for every bond without terms would stop today's gateways on each bond that was opened or issued in whole units, which is the documented default. So on a network that is founded already, a bond that was meant in hundredths still needs its issuer's `register`, or the flag until then. `TestAFaceAmountIsNotGuessedForABondWhoseUnitNobodyHasDeclared` is expected to fail.

A narrower refusal was built, and taken out again. It rejected a `FaceAmt` only on a network that was founded before version 5, for a bond with no terms and no `--face-decimals`. That ends the wrong answer, and the tests of the recorded networks passed with it. But such a bond is the usual one there, and whole units are its documented meaning. So after an upgrade nearly every running gateway would reject each instruction until it was given a flag for each bond. To spare the gateways that have run before would spare just those that are wrong already. The register is the same for a bond that was meant in hundredths and one that was not, so there is no third way.

**Cost.** One read of the register. With no network it delays a draft by 5 s. Release 0.3 can't read an opening state that has units.

**Test.** `TestEveryFlagForAQuantitySaysThatItIsInTheBondsUnits`, `TestAPayoutsRateIsShownByFaceAmount` and `TestAnOpeningBondHasItsUnitInTheRegisterFromTheStart`.
